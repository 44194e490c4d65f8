//! Exports whatever verifies in the directories of stopped nodes.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::Args;
use proofgate_client::RetainedData;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Participants, history::BankSet, recovery::Salvage,
};
use proofgate_node::SalvagedFiles;
use proofgate_proto::load_consortium;
use proofgate_transport::Identity;

use super::{
    layout::ExportDirectory,
    source::Source,
    writer::{ExportWriter, report_omissions},
};
use crate::{identity::IdentityOption, output::print_line};

#[derive(Args)]
pub struct SalvageOptions {
    /// Data directories and coordinators' identity directories, however old or damaged, or directories that hold them
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// The directory to write. An earlier export of the cluster in it is extended
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// The cluster's root of trust
    #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
    consortium: PathBuf,
    #[command(flatten)]
    identity: IdentityOption,
    /// Do not sign the export with an operator's identity. `audit verify-export` then needs --allow-unsigned
    #[arg(long)]
    unsigned: bool,
}

impl SalvageOptions {
    /// Writes all that verifies, and then fails if anything is known to be missing.
    pub async fn run(self) -> anyhow::Result<()> {
        let consortium = load_consortium(&self.consortium)?;
        let identity = (!self.unsigned).then(|| Identity::load(&self.identity.identity_directory));
        let identity = (identity.transpose())
            .context("cannot load the operator's identity; pass --identity or --unsigned")?;
        let mut stored = SalvagedFiles::read(&consortium, &self.directories).await?;
        let writer = ExportWriter::open(&consortium, identity.as_ref(), &self.output)?;
        writer.check_previous_export()?;
        stored.transcripts.push(writer.to_transcript());
        let salvage = Salvage::merge_transcripts(&consortium, &stored.transcripts);
        let mut gaps = Vec::from_iter(salvage.gaps.iter().map(ToString::to_string));
        gaps.extend(stored.list_gaps(salvage.state.certificates.len() as u64));
        ensure!(
            !(salvage.state.certificates.is_empty()
                && salvage.state.operator_chain.get_orders().is_empty()
                && salvage.unlinked.is_empty()),
            "no certificate and no order in the directories verifies against {}",
            self.consortium.display()
        );
        let mut retained = RetainedData::from_salvage(&salvage, stored.list_blobs().collect());
        writer.complete_administration(&mut retained);

        let mut files = writer.start_rounds(&stored);
        let mut omissions = BTreeSet::from_iter(files.export_rounds(&retained).await?);
        // A model needs no announcement, and one that has expired is as good as any.
        let mut due_rounds = Vec::new();
        for Certificate { round, state, .. } in
            (retained.certificates.iter().rev().map(|it| &it.statement))
                .filter(|it| it.get_publication().is_some())
        {
            let is_due = due_rounds.len() < salvage.state.settings.retained_rounds as usize;
            due_rounds.extend(is_due.then_some(*round));
            if is_due || retained.is_stored(state.model) {
                omissions
                    .extend((files.export_round_model(&retained, *round, *state, is_due)).await?);
            }
        }
        let listing = files.finish_rounds(&retained)?;
        for round in due_rounds {
            if !listing.1.contains(&round) && !retained.announcements.contains_key(&round) {
                let cause = "no directory has its announcement, or the orders that it names";
                omissions.insert((round, format!("the audit bundle of round {round}: {cause}")));
            }
        }
        gaps.extend(omissions.into_iter().map(|(_, omission)| omission));

        let unconfirmed = format!(
            "any round after round {}, and any later order: only a majority of coordinators can confirm that there is none",
            retained.certificates.len()
        );
        writer.commit_export(
            retained,
            listing,
            [&gaps[..], std::slice::from_ref(&unconfirmed)].concat(),
        )?;
        write_unlinked_model(&stored, &salvage.unlinked, writer.directory)?;
        print_line(format_args!("not checked: {unconfirmed}"))?;
        report_omissions(&gaps, "run the command again with any further directory")
    }
}

/// Writes the latest stored model of the `unlinked` certificates, if there is one.
fn write_unlinked_model(
    stored: &SalvagedFiles,
    unlinked: &[Certificate],
    directory: ExportDirectory,
) -> anyhow::Result<()> {
    for &Certificate { round, state, .. } in unlinked.iter().rev() {
        if let [Some(model), Some(optimizer_state)] =
            state.list_blobs().map(|it| stored.read_blob(it))
        {
            let path = directory.write_unlinked_model(round, &[model, optimizer_state])?;
            return print_line(format_args!(
                "wrote {} for `proofgate operator load-model`: a majority has certified it in round {round}, after the gap",
                path.display()
            ));
        }
    }
    Ok(())
}

impl Source for &SalvagedFiles {
    async fn read_blob(
        &mut self,
        _: &RetainedData,
        blob: BlobRef,
        _: bool,
    ) -> anyhow::Result<Bytes> {
        SalvagedFiles::read_blob(self, blob)
            .with_context(|| format!("no directory has an intact copy of blob {}", blob.hash))
    }

    async fn read_proofs(
        &mut self,
        _: &RetainedData,
        announcement: &Announcement,
        participants: &[u8],
    ) -> anyhow::Result<Vec<Bytes>> {
        let parameters = announcement.to_context()?.parameters;
        let (mut proofs, mut missing_banks) = (Vec::new(), Vec::new());
        for participant in Participants::decode(participants)?.0 {
            let header = &participant.header.statement;
            match self.read_proof(header, &parameters) {
                Some(proof) => proofs.push(proof),
                None => missing_banks.push(header.bank),
            }
        }
        ensure!(
            missing_banks.is_empty(),
            "no directory has an intact proof of banks {}",
            BankSet::from_iter(missing_banks)
        );
        Ok(proofs)
    }
}
