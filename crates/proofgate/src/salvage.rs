//! Exports whatever verifies in the directories of stopped nodes, and in an archive.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use clap::Args;
use proofgate_client::RetainedData;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Consortium, NamedTask, Participants, history::BankSet,
    recovery::Salvage, state::Transcript,
};
use proofgate_node::SalvagedFiles;
use proofgate_proto::load_consortium;
use proofgate_transport::Identity;

use crate::{
    archive::{Archive, ArchivedCluster, list_created_tasks, select_tasks},
    export::{ExportDirectory, ExportWriter, Source, list_outdated_tasks, report_omissions},
    identity::IdentityOption,
    output::print_line,
};

#[derive(Args)]
pub struct SalvageOptions {
    /// Data directories and coordinators' identity directories, however old or damaged, or directories that hold them
    #[arg(required_unless_present = "archive", value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// A location that `proofgate archive --to` has written. It gives the last retained_rounds published rounds, and the promoted models
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Also take the model after this round from the archive; repeatable
    #[arg(long = "round", value_name = "ROUND", requires = "archive")]
    rounds: Vec<u64>,
    /// Take only this task, to which --round then applies [default: all tasks]
    #[arg(long, value_name = "NAME")]
    task: Option<String>,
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
        let stored = SalvagedFiles::read(&consortium, &self.directories).await?;
        let mut tasks = BTreeSet::from_iter(list_created_tasks(&consortium, &stored.transcripts));
        let archived = match &self.archive {
            Some(location) => ArchivedCluster::read(location, &consortium).await?,
            None => ArchivedCluster::default(),
        };
        tasks.extend(archived.tasks);
        let (consortium, tasks) = select_tasks(consortium, tasks, self.task.as_deref())?;
        let sources = Sources {
            stored: &stored,
            chains: &archived.chains,
            identity: identity.as_ref(),
        };
        let gaps = self
            .salvage_task(&consortium, sources, &self.output, &self.rounds, tasks)
            .await?;
        report_omissions(&gaps, "run the command again with any further directory")
    }

    /// Exports the task of `consortium` to `path`, with the models of `rounds` and with `tasks`. Returns what it lacks.
    async fn salvage_task(
        &self,
        consortium: &Consortium,
        sources @ Sources {
            stored,
            chains,
            identity,
        }: Sources<'_>,
        path: &Path,
        rounds: &[u64],
        mut tasks: Vec<NamedTask>,
    ) -> anyhow::Result<Vec<String>> {
        let (mut transcripts, mut archive) = ([&stored.transcripts, chains].concat(), None);
        if let Some(location) = &self.archive {
            // The directories may have a task that the archive lacks.
            let may_be_empty = consortium.task.is_some();
            let opened = archive.insert(Archive::open(location, consortium, may_be_empty).await?);
            transcripts.extend(opened.read_transcripts().await?);
        }
        let mut writer = ExportWriter::open(consortium, identity, path)?;
        writer.check_previous_export()?;
        transcripts.push(writer.to_transcript());
        let salvage = Salvage::merge_transcripts(consortium, &transcripts);
        let mut gaps = Vec::from_iter(salvage.gaps.iter().map(ToString::to_string));
        gaps.extend(archive.iter().flat_map(|it| it.list_unverified(&salvage)));
        gaps.extend(stored.list_gaps(consortium.task, salvage.state.certificates.len() as u64));
        ensure!(
            !(salvage.state.certificates.is_empty()
                && salvage.state.operator_chain.get_orders().is_empty()
                && salvage.unlinked.is_empty()),
            "no certificate and no order in the directories verifies against {}",
            self.consortium.display()
        );
        let exported_count = (writer.previous.as_ref()).map_or(0, |it| it.certificates.len());
        ensure!(
            salvage.state.certificates.len() >= exported_count,
            "the export in {} has {exported_count} rounds, and is left unchanged, since a salvage would lack {}",
            path.display(),
            gaps.join("; and ")
        );
        let chain = &salvage.state.operator_chain;
        ensure!(
            consortium.task.is_none() || chain.find_task().is_some(),
            "no directory has the orders up to the creation of the task"
        );
        // All tasks have the same orders.
        if let Some(directory) = stored
            .find_unconfirmed_log()
            .filter(|_| consortium.task.is_none() || self.task.is_some())
        {
            gaps.push(format!(
                "any order after the end of the log in {}, which may be cut: no order-record and no other log confirms that end. Add a coordinator's identity directory",
                directory.display()
            ));
        }
        if let Some(path) = (stored.find_damaged_record())
            .filter(|_| consortium.task.is_none() || self.task.is_some())
        {
            gaps.push(format!(
                "any order in the damaged part of {}: no intact order-record has as many",
                path.display()
            ));
        }
        let mut lasting =
            writer.list_lasting_gaps(salvage.state.certificates.len(), chain.get_orders());
        lasting.retain(|gap| !gaps.contains(gap));
        gaps.extend(lasting);
        // A log also holds orders that were refused.
        let missing = chain.describe_missing_tasks(&[]);
        tasks.retain(|task| chain.describe_missing_tasks(std::slice::from_ref(task)) != missing);
        let mut task_gaps = Vec::new();
        for task in &tasks {
            let consortium = consortium.to_task(task.id);
            let export = async |path: &Path| {
                Box::pin(self.salvage_task(&consortium, sources, path, &[], Vec::new())).await
            };
            task_gaps.extend(writer.add_task(task, &mut gaps, export).await);
        }
        task_gaps.extend(
            chain
                .describe_missing_tasks(&writer.tasks)
                .filter(|_| self.task.is_none()),
        );
        gaps.extend(
            list_outdated_tasks(path, chain, &writer.tasks)
                .iter()
                .map(ToString::to_string),
        );
        let mut blobs = BTreeSet::from_iter(stored.list_blobs());
        let mut requested = Vec::new();
        for &round in rounds {
            let state = match round {
                0 => salvage.state.operator_chain.find_initial_model(),
                _ => (salvage.state.get_certificate(round)).map(|it| it.statement.state),
            };
            let state =
                state.with_context(|| format!("--round: round {round} has no certificate"))?;
            blobs.extend(state.list_blobs().map(|blob| blob.hash));
            requested.push((round, state));
        }
        let mut retained = RetainedData::from_salvage(&salvage, blobs);
        writer.complete_administration(&mut retained);

        let mut files = writer.start_rounds(StoredData(stored, archive.as_ref()));
        let mut omissions = BTreeSet::from_iter(files.export_rounds(&retained).await?);
        // A model needs no announcement, and one that has expired is as good as any.
        let (mut due_rounds, mut has_model) = (Vec::new(), false);
        for Certificate { round, state, .. } in
            (retained.certificates.iter().rev().map(|it| &it.statement))
                .filter(|it| it.get_publication().is_some())
        {
            let is_due = due_rounds.len() < salvage.state.settings.retained_rounds as usize;
            due_rounds.extend(is_due.then_some(*round));
            // A restore needs one model, however old.
            let is_needed = is_due || !has_model;
            if is_needed || retained.is_stored(state.model) {
                let omission =
                    (files.export_round_model(&retained, *round, *state, is_needed)).await?;
                has_model |= is_needed && omission.is_none();
                omissions.extend(omission.filter(|_| is_due || retained.is_stored(state.model)));
            }
        }
        for (round, state) in requested {
            omissions.extend((files.export_round_model(&retained, round, state, true)).await?);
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
        write_unlinked_model(stored, &salvage.unlinked, writer.directory)?;
        print_line(format_args!("not checked: {unconfirmed}"))?;
        Ok([gaps, task_gaps].concat())
    }
}

/// What the exports of all tasks share.
#[derive(Clone, Copy)]
struct Sources<'a> {
    stored: &'a SalvagedFiles,
    /// The orders of all tasks in the archive.
    chains: &'a [Transcript],
    identity: Option<&'a Identity>,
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

/// The directories, and the archive if there is one.
struct StoredData<'a>(&'a SalvagedFiles, Option<&'a Archive>);

impl Source for StoredData<'_> {
    async fn read_blob(
        &mut self,
        retained: &RetainedData,
        blob: BlobRef,
        is_due: bool,
    ) -> anyhow::Result<Bytes> {
        match (self.0.read_blob(blob), self.1) {
            (Some(bytes), _) => Ok(bytes),
            // An archive has every round, and an export takes only what it needs.
            (None, Some(archive)) if is_due || retained.is_stored(blob) => {
                archive.read_blob(blob).await
            }
            _ => bail!("no directory has an intact copy of blob {}", blob.hash),
        }
    }

    async fn read_proofs(
        &mut self,
        _: &RetainedData,
        announcement: &Announcement,
        participants: &[u8],
    ) -> anyhow::Result<Vec<Bytes>> {
        if let Some(archive) = self.1
            && let Ok(proofs) = archive.read_proofs(announcement, participants).await
        {
            return Ok(proofs);
        }
        let parameters = announcement.to_context()?.parameters;
        let (mut proofs, mut missing_banks) = (Vec::new(), Vec::new());
        for participant in Participants::decode(participants)?.0 {
            let header = &participant.header.statement;
            match self.0.read_proof(header, &parameters) {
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
