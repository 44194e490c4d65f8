//! Reads the models that the admins have promoted, and verifies them offline.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use proofgate_core::{
    BlobRef, Committee, CommitteeChain, CoordinatorId, DEFAULT_TASK_NAME, Endorsed,
    state::{Promotion, PromotionRecord},
};
use proofgate_model::Model;
use proofgate_proto::{
    FileError,
    bank::{GetPromotion, MAX_WAIT_MS, PromotionAnswer},
    load_consortium,
};
use proofgate_transport::Endpoint;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    Error, Session,
    answer_error::AnswerError,
    failover::{SHORT_POLL, Schedule},
    write_output_file,
};

const FORMAT_VERSION: u8 = 1;

/// The evidence of a promotion, which verifies with `consortium.toml` alone. It is saved beside its model.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedPromotion {
    format_version: u8,
    /// The promotion, with the signatures of a majority of coordinators.
    pub record: Endorsed<PromotionRecord>,
    /// The signed changes that lead from the founding coordinators to those.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The name of the model's task, unless that is the default one. The id in `record` is bound to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
}

impl SignedPromotion {
    /// Returns the path of the file that belongs to the model at `model_path`.
    fn get_path(model_path: &Path) -> PathBuf {
        model_path.with_added_extension("promotion.json")
    }

    /// Reads the file that belongs to the model at `model_path`, and checks that it is a promotion to `tag` in `task`.
    fn read(
        model_path: &Path,
        committees: &CommitteeChain,
        task: &str,
        tag: &str,
    ) -> Result<Self, Error> {
        let path = Self::get_path(model_path);
        let read_file = || -> Result<Self, Box<dyn std::error::Error>> {
            let text = std::fs::read_to_string(&path)?;
            let signed: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            let (version, found) = (
                signed.format_version,
                &signed.record.statement.promotion.tag,
            );
            if version != FORMAT_VERSION {
                Err(format!(
                    "format_version is {version}; this release reads version {FORMAT_VERSION}"
                ))?;
            }
            let found_task = signed.task.as_deref().unwrap_or(DEFAULT_TASK_NAME);
            if found_task != task {
                Err(format!(
                    "it is a promotion in the task {found_task:?}; expected {task:?}"
                ))?;
            }
            let id = signed.record.statement.cluster_id;
            let committees = committees.select_task(signed.task.as_deref(), id)?;
            (committees.with_changes(&signed.committee_changes))
                .verify_promotion(&signed.record)?;
            if found != tag {
                Err(format!("it is a promotion to {found:?}; expected {tag:?}"))?;
            }
            Ok(signed)
        };
        Ok(read_file().map_err(|cause| FileError::new(&path, cause))?)
    }
}

/// A model with the evidence of its promotion.
#[derive(Clone)]
pub struct PromotedModel {
    /// The model.
    pub model: Model,
    /// The evidence.
    pub promotion: SignedPromotion,
}

impl PromotedModel {
    /// Reads the files of [`Self::write`], and checks that the model was promoted to `tag` in `task`, which may be
    /// `"default"`. It opens no connection, so the tag may since have moved.
    pub fn read(path: &Path, task: &str, tag: &str, consortium_path: &Path) -> Result<Self, Error> {
        let committees = &(load_consortium(consortium_path)?.to_chain())
            .map_err(|error| FileError::new(consortium_path, error))?;
        let bytes = std::fs::read(path).map_err(|error| FileError::new(path, error))?;
        let promotion = SignedPromotion::read(path, committees, task, tag)?;
        let expected = promotion.record.statement.promotion.state.model;
        let found = BlobRef::compute(&bytes);
        if found != expected {
            let cause = format!(
                "its hash is {}, but the promoted model has {}",
                found.hash, expected.hash
            );
            return Err(FileError::new(path, cause).into());
        }
        let model = Model::decode(bytes.into())?;
        Ok(Self { model, promotion })
    }

    /// Writes the model to `path`, and then the evidence to the same path with `.promotion.json` appended.
    pub fn write(&self, path: &Path) -> Result<(), Error> {
        let write_file = |path: &Path, bytes: &[u8]| {
            write_output_file(path, bytes).map_err(|error| FileError::new(path, error))
        };
        let evidence = serde_json::to_vec(&self.promotion).expect("its keys are integers");
        write_file(path, self.model.as_bytes())?;
        Ok(write_file(&SignedPromotion::get_path(path), &evidence)?)
    }
}

impl Session {
    /// Downloads the model of the latest promotion to `tag`.
    pub async fn get_promoted_model(&self, tag: &str) -> Result<PromotedModel, Error> {
        match self.find_promotion(tag).await? {
            Some((promotion, sources)) => self.download_promoted(promotion, &sources).await,
            None => Err(Error::NotFound(format!(
                "no model is promoted to the tag {tag:?}"
            ))),
        }
    }

    /// Waits until `tag` has had more than `known_count` promotions, and downloads the model of the latest. It waits through
    /// an outage of any length.
    pub async fn await_promoted_model(
        &self,
        tag: &str,
        known_count: u64,
    ) -> Result<PromotedModel, Error> {
        let schedule = Schedule::for_poll(Duration::from_millis(MAX_WAIT_MS.into()), 0);
        let poll_once = async || {
            if let Some((promotion, sources)) = self.find_promotion(tag).await?
                && promotion.record.statement.number > known_count
            {
                return self.download_promoted(promotion, &sources).await.map(Some);
            }
            // This answer only ends the wait. One that is false costs a further read, or the length of one poll.
            sleep(SHORT_POLL).await;
            let request = GetPromotion {
                min_number: known_count.saturating_add(1),
                wait_ms: schedule.get_wait_ms(),
                ..self.create_promotion_request(tag)
            };
            (self.call_coordinators(request, schedule, |_| Ok(()))).await?;
            Ok(None)
        };
        loop {
            match poll_once().await {
                Ok(Some(promoted)) => return Ok(promoted),
                Ok(None) => {}
                Err(error @ Error::Timeout { .. }) => {
                    tracing::warn!(%error, tag, "still waiting for a promotion")
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the promotion to `tag` that a majority signs as the latest, and the nodes that serve its model.
    async fn find_promotion(
        &self,
        tag: &str,
    ) -> Result<Option<(SignedPromotion, Vec<Endpoint>)>, Error> {
        Promotion::check_tag(tag).map_err(|error| Error::NotFound(error.to_string()))?;
        loop {
            let request = self.create_promotion_request(tag);
            let version = request.committee_version;
            let answers = self.collect_agreeing(
                request,
                Schedule::IMMEDIATE,
                |endpoint, answer| self.check_promotion(tag, endpoint, answer),
                |first, second| get_record(first) == get_record(second),
            );
            let mut answers = answers.await?;
            let committees = self.get_committees();
            // The answers are a majority of the committee that was called.
            if committees.get_latest().version != version {
                continue;
            }
            self.save_chain_or_warn().await;
            let Some(statement) = get_record(&answers[0]).cloned() else {
                return Ok(None);
            };
            let signatures = (answers.iter().flat_map(|answer| &answer.record))
                .map(|signed| (CoordinatorId(signed.signer.id), signed.signature))
                .collect();
            let promotion = SignedPromotion {
                format_version: FORMAT_VERSION,
                record: Endorsed {
                    statement,
                    signatures,
                },
                committee_changes: committees.get_changes_after(0).to_vec(),
                task: self.get_task_name(),
            };
            return Ok(Some((promotion, answers.swap_remove(0).sources)));
        }
    }

    fn create_promotion_request(&self, tag: &str) -> GetPromotion {
        GetPromotion {
            tag: tag.to_owned(),
            min_number: 0,
            wait_ms: 0,
            committee_version: self.get_committees().get_latest().version,
        }
    }

    fn check_promotion(
        &self,
        tag: &str,
        endpoint: &Endpoint,
        answer: &PromotionAnswer,
    ) -> Result<(), AnswerError> {
        (self.0.chain.lock()).extend_committees(&answer.committee_changes)?;
        let committees = self.get_committees();
        let committee = committees.get_latest();
        let is_valid = answer.record.as_ref().is_none_or(|signed| {
            let record = &signed.statement;
            let member = committee.find_member(CoordinatorId(endpoint.principal.id));
            signed.signer == endpoint.principal
                && member.is_some_and(|member| signed.verify(member.signing_key).is_ok())
                && (record.cluster_id, record.committee_version)
                    == (committee.cluster_id, committee.version)
                && record.promotion.tag == tag
        });
        is_valid
            .then_some(())
            .ok_or_else(|| AnswerError::WrongPromotion(tag.to_owned()))
    }

    async fn download_promoted(
        &self,
        promotion: SignedPromotion,
        sources: &[Endpoint],
    ) -> Result<PromotedModel, Error> {
        let blob = promotion.record.statement.promotion.state.model;
        let model = self.download_model(sources, blob, None).await?;
        Ok(PromotedModel { model, promotion })
    }
}

fn get_record(answer: &PromotionAnswer) -> Option<&PromotionRecord> {
    answer.record.as_ref().map(|signed| &signed.statement)
}
