//! Stages the models and the audit bundles that an export lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::Arc,
};

use proofgate_client::{
    RetainedData,
    audit::{self, AuditBundle, PublishedData},
};
use proofgate_core::{
    Announcement, BlobRef, Certificate, Consortium, Digest, Endorsed, ModelState,
    state::find_due_replacement,
};

use super::{layout::*, read::find_initial_state, source::Source};

/// A round, and a description of its data that is missing.
pub type Omission = (u64, String);

/// The rounds with a model, those with a bundle, and the hashes of the files that no certificate names.
pub type RoundListing = (BTreeSet<u64>, BTreeSet<u64>, BTreeMap<String, Digest>);

pub struct RoundFiles<'a, S> {
    pub source: S,
    consortium: &'a Consortium,
    directory: ExportDirectory<'a>,
    /// The hashes in the previous manifest.
    known_hashes: BTreeMap<String, Digest>,
    /// The hashes of the files that this export has checked, staged or not.
    checked_hashes: BTreeMap<String, Digest>,
}

impl<'a, S: Source> RoundFiles<'a, S> {
    pub fn new(
        source: S,
        consortium: &'a Consortium,
        directory: ExportDirectory<'a>,
        previous: Option<&Index>,
    ) -> Self {
        let manifest = previous.and_then(|index| index.manifest.as_ref());
        Self {
            source,
            consortium,
            directory,
            known_hashes: manifest.map_or_else(BTreeMap::new, |it| it.statement.files.clone()),
            checked_hashes: BTreeMap::new(),
        }
    }

    /// Stages what the source retains and the export lacks: the latest model first, and the bundles last.
    /// It fails only if it cannot write.
    pub async fn export_rounds(
        &mut self,
        retained: &RetainedData,
    ) -> anyhow::Result<Vec<Omission>> {
        let statements = (retained.certificates.iter().rev()).map(|signed| &signed.statement);
        let published = statements
            .clone()
            .filter(|it| it.get_publication().is_some());
        let mut rounds = Vec::new();
        for (age, certificate) in published.enumerate() {
            let announcement = retained.announcements.get(&certificate.round);
            rounds.extend(
                announcement.map(|it| (certificate, it, is_due(retained, &it.statement, age))),
            );
        }
        // After an aborted round, the model of the latest round is an earlier one, or the initial one.
        let latest = statements
            .clone()
            .next()
            .map(|it| (it.round, it.state, true));
        // A replacement is an abort, so no announcement marks its model as retained.
        let replacements = (statements.clone())
            .filter(|it| it.get_replacement().is_some() && is_model_stored(retained, it.state))
            .map(|it| (it.round, it.state, false));
        let first = retained
            .announcements
            .get(&1)
            .map(|signed| signed.statement.base);
        let initial = find_initial_state(Some(&retained.chain), self.directory).or(first);
        let models = (latest.into_iter())
            .chain((rounds.iter()).map(|&(it, _, is_due)| (it.round, it.state, is_due)))
            .chain(replacements)
            .chain(initial.map(|state| (0, state, retained.certificates.is_empty())));
        let mut omissions = BTreeSet::new();
        if let Some((replacement, state)) =
            find_due_replacement(retained.chain.get_orders(), &retained.certificates)
        {
            let stem = get_order_stem(replacement.order_index);
            if let Err(error) = self.export_model(retained, stem, state, true).await? {
                let omission = format!("the ordered model {}: {error}", state.model.hash);
                omissions.insert((retained.certificates.len() as u64, omission));
            }
        }
        for (round, state, is_due) in models {
            omissions.extend(
                self.export_round_model(retained, round, state, is_due)
                    .await?,
            );
        }
        for (stem, state) in list_promoted_models(
            &retained.chain,
            self.consortium,
            retained.certificates.len(),
        ) {
            if let Err(error) = self.export_model(retained, stem, state, true).await? {
                let omission = format!("the promoted model {}: {error}", state.model.hash);
                omissions.insert((retained.certificates.len() as u64, omission));
            }
        }
        for (certificate, announcement, is_due) in rounds {
            let omission =
                (self.export_bundle(retained, certificate, announcement, is_due)).await?;
            omissions.extend(omission.map(|omission| (certificate.round, omission)));
        }
        Ok(omissions.into_iter().collect())
    }

    /// Lists what the export will hold, and deletes the staged files that are not part of it.
    pub fn finish_rounds(mut self, retained: &RetainedData) -> anyhow::Result<RoundListing> {
        let directory = self.directory;
        let find_certificate = |round: u64| {
            let signed = retained.certificates.get(round.checked_sub(1)? as usize)?;
            Some(&signed.statement)
        };
        // An interrupted export may have staged a round that has since expired.
        for round in list_rounds(&directory.get_staged_path(MODELS_DIRECTORY))? {
            let files = find_certificate(round).map(|it| list_model_files(round, it.state));
            for (name, blob) in files.into_iter().flatten() {
                self.check_model_file(&name, blob);
            }
        }
        for round in list_rounds(&directory.get_staged_path(AUDITS_DIRECTORY))? {
            if let Some(certificate) = find_certificate(round)
                && !self.checked_hashes.contains_key(&get_bundle_name(round))
            {
                self.read_bundle(retained, certificate);
            }
        }
        directory.retain_staged(|name| self.checked_hashes.contains_key(name))?;

        // An earlier export may hold an initial model that was replaced, and whose successor has expired.
        let initial = find_initial_state(Some(&retained.chain), directory);
        let initial_names = get_model_names(0);
        let is_initial_stale = initial.is_some()
            && (initial_names.iter()).any(|name| {
                directory.get_path(name).exists() && !self.checked_hashes.contains_key(name)
            });
        directory.stage_initial_model_removal(is_initial_stale)?;

        let exists = |name: &String| {
            (self.checked_hashes.contains_key(name) || directory.get_path(name).exists())
                && !(is_initial_stale && initial_names.contains(name))
        };
        let list_ended = |name| -> anyhow::Result<BTreeSet<u64>> {
            let mut rounds = list_rounds(&directory.0.join(name))?;
            rounds.extend(list_rounds(&directory.get_staged_path(name))?);
            rounds.retain(|&round| find_certificate(round).is_some());
            Ok(rounds)
        };
        let mut model_rounds = list_ended(MODELS_DIRECTORY)?;
        model_rounds.retain(|&round| get_model_names(round).iter().all(exists));
        let mut audit_rounds = list_ended(AUDITS_DIRECTORY)?;
        audit_rounds.retain(|&round| exists(&get_bundle_name(round)));
        let order_names = list_ordered_models(retained.chain.get_orders())
            .flat_map(|(stem, _)| get_model_names(stem));
        let uncertified_names = order_names.chain(get_model_names(0)).filter(exists);
        let mut hashes = BTreeMap::new();
        for name in (audit_rounds.iter().copied().map(get_bundle_name)).chain(uncertified_names) {
            let hash = match (self.checked_hashes.get(&name)).or(self.known_hashes.get(&name)) {
                Some(&hash) => hash,
                None => Digest::compute(&directory.read_file(&name)?),
            };
            hashes.insert(name, hash);
        }
        Ok((model_rounds, audit_rounds, hashes))
    }

    /// Returns whether the export has `blob` as the file `name`.
    fn check_model_file(&mut self, name: &str, blob: BlobRef) -> bool {
        if !self.checked_hashes.contains_key(name)
            && let Some(bytes) =
                (self.directory.list_copies(name)).find(|it| BlobRef::compute(it) == blob)
        {
            self.checked_hashes
                .insert(name.to_owned(), Digest::compute(&bytes));
        }
        self.checked_hashes.contains_key(name)
    }

    /// Returns the bundle that the export has of the round of `certificate`, if it is intact.
    fn read_bundle(
        &mut self,
        retained: &RetainedData,
        certificate: &Certificate,
    ) -> Option<AuditBundle> {
        let name = get_bundle_name(certificate.round);
        let expected = (self.checked_hashes.get(&name)).or(self.known_hashes.get(&name));
        let (hash, bundle) = self.directory.list_copies(&name).find_map(|bytes| {
            let (hash, bundle) = (Digest::compute(&bytes), AuditBundle::decode(&bytes).ok()?);
            let verified = &retained.certificates;
            let is_intact = bundle.certificates.last()?.statement == *certificate
                && (expected == Some(&hash)
                    || audit::verify_with_certificates(self.consortium, &bundle, None, verified)
                        .is_ok());
            is_intact.then_some((hash, bundle))
        })?;
        self.checked_hashes.insert(name, hash);
        Some(bundle)
    }

    fn stage_file(&mut self, name: String, bytes: &[u8]) -> anyhow::Result<()> {
        self.directory.stage_file(&name, bytes)?;
        self.checked_hashes.insert(name, Digest::compute(bytes));
        Ok(())
    }

    /// Stages `state` as the model after `round`. Its absence is an omission if it is due or listed as stored.
    pub async fn export_round_model(
        &mut self,
        retained: &RetainedData,
        round: u64,
        state: ModelState,
        is_due: bool,
    ) -> anyhow::Result<Option<Omission>> {
        let result = self.export_model(retained, round, state, is_due).await?;
        let error = (result.err()).filter(|_| is_due || is_model_stored(retained, state));
        Ok(error.map(|error| (round, format!("the model of round {round}: {error}"))))
    }

    /// The outer error is that of a write, and the inner one that of the source.
    async fn export_model(
        &mut self,
        retained: &RetainedData,
        stem: impl Display,
        state: ModelState,
        is_due: bool,
    ) -> anyhow::Result<anyhow::Result<()>> {
        for (name, blob) in list_model_files(stem, state) {
            if self.check_model_file(&name, blob) {
                continue;
            }
            match self.source.read_blob(retained, blob, is_due).await {
                Ok(bytes) => self.stage_file(name, &bytes)?,
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(()))
    }

    async fn read_published_data(
        &mut self,
        retained: &RetainedData,
        [participants, aggregate, model, optimizer_state]: [BlobRef; 4],
        is_due: bool,
    ) -> anyhow::Result<PublishedData> {
        let source = &mut self.source;
        Ok(PublishedData {
            participants: source.read_blob(retained, participants, is_due).await?,
            aggregate: source.read_blob(retained, aggregate, is_due).await?,
            base_model: source.read_blob(retained, model, is_due).await?,
            base_optimizer_state: source.read_blob(retained, optimizer_state, is_due).await?,
            proofs: None,
        })
    }

    /// Stages the bundle of a published round, unless the export has it with all that the cluster keeps.
    /// Returns what is missing of it.
    async fn export_bundle(
        &mut self,
        retained: &RetainedData,
        certificate: &Certificate,
        announcement: &Arc<Endorsed<Announcement>>,
        is_due: bool,
    ) -> anyhow::Result<Option<String>> {
        let (round, statement) = (certificate.round, &announcement.statement);
        let publication = certificate
            .get_publication()
            .expect("the round is published");
        let [model, optimizer_state] = statement.base.list_blobs();
        let blobs = [
            publication.participants,
            publication.aggregate,
            model,
            optimizer_state,
        ];
        let is_stored = blobs.iter().all(|&blob| retained.is_stored(blob));
        // A checkpoint has no audit data.
        if !is_due && !is_stored {
            return Ok(None);
        }
        let existing = self
            .read_bundle(retained, certificate)
            .and_then(|it| it.publication);
        let is_new = existing.is_none();
        let mut data = match existing {
            Some(data) => data,
            None => match self.read_published_data(retained, blobs, is_due).await {
                Ok(data) => data,
                Err(error) => {
                    return Ok(Some(format!("the audit bundle of round {round}: {error}")));
                }
            },
        };
        // No order has the settings of a round of version 1.
        let settings = retained.chain.list_settings_since(statement);
        let needs_proofs =
            data.proofs.is_none() && settings.as_ref().is_none_or(|it| it[0].retain_proofs);
        let mut omission = None;
        if needs_proofs {
            match (self
                .source
                .read_proofs(retained, statement, &data.participants))
            .await
            {
                Ok(proofs) => data.proofs = Some(proofs),
                Err(error) if is_due => {
                    omission = Some(format!("the proofs of round {round}: {error}"))
                }
                Err(error) if settings.is_some() => {
                    tracing::warn!("the proofs of round {round} may have expired: {error}")
                }
                Err(_) => {}
            }
        }
        if is_new || (needs_proofs && data.proofs.is_some()) {
            let bundle = retained.create_bundle(announcement, Some(data));
            self.stage_file(get_bundle_name(round), &bundle.encode())?;
        }
        Ok(omission)
    }
}

fn is_model_stored(retained: &RetainedData, state: ModelState) -> bool {
    (state.list_blobs().iter()).all(|&blob| retained.is_stored(blob))
}

/// Returns whether every setting since the round of `announcement` has retained all of its data. `age` is
/// the number of later published rounds. Any other round is exported as far as the cluster still has it.
fn is_due(retained: &RetainedData, announcement: &Announcement, age: usize) -> bool {
    let Some(settings) = retained.chain.list_settings_since(announcement) else {
        return false;
    };
    // Release 0.2, whose settings have no version, counted aborted rounds too.
    let age = match settings[0].training.version {
        Some(_) => age as u64,
        None => retained.certificates.len() as u64 - announcement.round,
    };
    settings.iter().all(|it| age < it.retained_rounds.into())
}
