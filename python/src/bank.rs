//! A bank and its rounds.

use std::{collections::BTreeMap, ffi::OsString, path::PathBuf, time::Instant};

use proofgate_client::{BankConfig, Error, SettingValue};
use proofgate_core::RoundResult;
use proofgate_model::with_default_float_environment;
use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyDict};

use crate::{
    errors::convert_error,
    model::{Model, Tensor, view_tensors},
    queries::Query,
    runtime::run_call,
};

/// The submission digest, the receipt file, the fields of the clip report, and the error message
/// if the receipt is for another update. Converting a `PathBuf` would run Python code; see
/// [`crate::logging`].
type Receipt = (
    String,
    OsString,
    Option<(f64, f64, usize, bool)>,
    Option<String>,
);

#[pyclass(frozen, module = "proofgate._native")]
pub struct Bank(proofgate_client::Bank);

#[pymethods]
impl Bank {
    #[new]
    fn new(py: Python<'_>, config_path: PathBuf) -> PyResult<Self> {
        run_call(py, async {
            proofgate_client::Bank::open(&BankConfig::load(&config_path)?)
        })
        .map(Self)
    }

    fn select_task(&self, py: Python<'_>, name: &str) -> PyResult<Self> {
        run_call(py, self.0.select_task(name)).map(Self)
    }

    fn await_query_task(&self, py: Python<'_>, name: &str) -> PyResult<Self> {
        run_call(py, self.0.await_query_task(name)).map(Self)
    }

    fn await_query(&self, py: Python<'_>, min_round: u64) -> PyResult<Query> {
        let (bank, asked) = (self.0.clone(), run_call(py, self.0.await_query(min_round))?);
        Ok(Query { bank, asked })
    }

    fn get_id(&self) -> u32 {
        self.0.get_id().0
    }

    /// Returns a text that identifies this bank in this task of this cluster.
    fn get_key(&self) -> String {
        let committees = self.0.get_session().get_committees();
        format!("{}-{}", self.get_id(), committees.get_latest().cluster_id)
    }

    fn get_directory(&self) -> OsString {
        self.0.get_session().get_directory().into()
    }

    fn await_next_round(&self, py: Python<'_>) -> PyResult<Round> {
        // Reading the expiry logs it if it is near, even while no connection is opened.
        self.0.get_session().get_identity().get_expiry();
        let round = run_call(py, self.0.await_next_round())?;
        Ok(Round {
            bank: self.0.clone(),
            training_deadline: self.0.get_training_deadline(&round),
            round,
        })
    }

    /// Returns the model after `round`, by default the latest, and the number of that round.
    fn fetch_model(&self, py: Python<'_>, round: Option<u64>) -> PyResult<(Model, u64)> {
        let session = self.0.get_session();
        run_call(py, async {
            let round = match round {
                Some(round) => round,
                None => (session.get_round().await?.latest_certificate)
                    .map_or(0, |certificate| certificate.statement.round),
            };
            Ok((Model(session.get_model(Some(round)).await?.into()), round))
        })
    }

    /// Returns whether one of the ended rounds from `first_round` to `last_round` has replaced the model.
    fn has_replacement(&self, py: Python<'_>, first_round: u64, last_round: u64) -> PyResult<bool> {
        let session = self.0.get_session();
        let certificates = run_call(py, session.list_certificates(first_round, last_round))?;
        Ok((certificates.iter()).any(|it| it.statement.get_replacement().is_some()))
    }
}

#[pyclass(frozen, module = "proofgate._native")]
pub struct Round {
    bank: proofgate_client::Bank,
    round: proofgate_client::Round,
    training_deadline: Instant,
}

#[pymethods]
impl Round {
    fn get_number(&self) -> u64 {
        self.round.get_number()
    }

    fn get_model(&self) -> Model {
        Model(self.round.model.clone())
    }

    /// Returns the L2 bound and the coordinate bound, in model units.
    fn get_bounds(&self) -> (f64, f64) {
        let plan = &self.round.announcement.statement.plan;
        (plan.get_l2_bound(), plan.get_coordinate_bound())
    }

    fn get_metric_ranges(&self) -> BTreeMap<String, (f64, f64)> {
        let metrics = self.round.announcement.statement.plan.list_metrics().iter();
        metrics
            .map(|metric| (metric.name.clone(), (metric.minimum, metric.maximum)))
            .collect()
    }

    /// Returns the attached settings and files.
    fn fetch_attachments<'py>(
        &self,
        py: Python<'py>,
    ) -> PyResult<(Bound<'py, PyDict>, Bound<'py, PyDict>)> {
        let attached = run_call(py, self.bank.fetch_attachments(&self.round))?;
        let (settings, files) = (PyDict::new(py), PyDict::new(py));
        for (name, value) in &attached.settings {
            match value {
                SettingValue::Boolean(value) => settings.set_item(name, value),
                SettingValue::Integer(value) => settings.set_item(name, value),
                SettingValue::Float(value) => settings.set_item(name, value),
                SettingValue::Text(value) => settings.set_item(name, value),
            }?;
        }
        for (name, bytes) in &attached.files {
            files.set_item(name, &bytes[..])?;
        }
        Ok((settings, files))
    }

    fn get_remaining_seconds(&self) -> f64 {
        self.round
            .deadline
            .saturating_duration_since(Instant::now())
            .as_secs_f64()
    }

    fn get_silence_timeout_seconds(&self) -> f64 {
        self.round.silence_timeout.as_secs_f64()
    }

    fn get_upload_limit_seconds(&self) -> f64 {
        self.round.upload_limit.as_secs_f64()
    }

    fn get_training_seconds(&self) -> f64 {
        self.training_deadline
            .saturating_duration_since(Instant::now())
            .as_secs_f64()
    }

    /// Without `tensors`, it submits the unchanged model.
    fn submit(
        &self,
        py: Python<'_>,
        tensors: Option<Vec<Tensor<PyBackedBytes>>>,
        metrics: BTreeMap<String, f64>,
    ) -> PyResult<Receipt> {
        let views = match &tensors {
            Some(tensors) => view_tensors(tensors)?,
            None => self.round.model.get_tensors(),
        };
        let mut update = py
            .detach(|| with_default_float_environment(|| self.round.model.compute_update(&views)))
            .map_err(convert_error)?;
        update.metrics = metrics;
        let (accepted, conflict) = run_call(py, async {
            let result = self.bank.submit(&self.round, update).await;
            let conflict = result.as_ref().err().map(Error::to_string);
            match result {
                Err(Error::AlreadySubmitted(accepted)) => Ok((*accepted, conflict)),
                result => Ok((result?, None)),
            }
        })?;
        let clipping = accepted.clipping.map(|report| {
            (
                report.original_l2_norm,
                report.l2_scale_factor,
                report.clipped_coordinate_count,
                report.are_statistics_clipped,
            )
        });
        Ok((
            accepted.receipt.acceptance.submission.to_string(),
            self.bank.get_receipt_path(self.get_number()).into(),
            clipping,
            conflict,
        ))
    }

    /// Waits for the end of the round without obtaining its model, which may have expired. Returns the
    /// participant count and the abort reason.
    fn await_result(&self, py: Python<'_>) -> PyResult<(u32, Option<String>)> {
        let certificate = run_call(py, self.bank.await_round_result(&self.round))?;
        Ok(match &certificate.statement.result {
            RoundResult::Published(publication) => (publication.participant_count, None),
            RoundResult::Aborted(reason) => (0, Some(reason.to_string())),
        })
    }

    /// Returns the model after the round, the participant count, the abort reason and the report
    /// as JSON.
    fn await_end(&self, py: Python<'_>) -> PyResult<(Model, u32, Option<String>, String)> {
        let ended = run_call(py, self.bank.await_round_end(&self.round))?;
        let publication = ended.certificate.statement.get_publication();
        Ok((
            Model(ended.model.clone()),
            publication.map_or(0, |publication| publication.participant_count),
            ended.get_abort_reason().map(ToString::to_string),
            serde_json::json!(ended.get_report()).to_string(),
        ))
    }
}
