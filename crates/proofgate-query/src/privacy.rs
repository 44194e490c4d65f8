//! What a bank allows, and its budget. Costs are in zero-concentrated differential privacy, whose parameter is `rho`.

use std::{collections::BTreeSet, fmt};

use opendp::{
    combinators::{CompositionMeasure, ConcentratedMeasure},
    measures::ZeroConcentratedDivergence,
};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{QueryError, error::ensure, query::DEFAULT_MAX_RECORDS};

/// The `delta` at which every `epsilon` is stated.
pub const DELTA: f64 = 1e-6;
/// The cost of a query that states none.
pub const DEFAULT_EPSILON: f64 = 1.0;

/// What a query asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum QueryKind {
    /// Statistics of columns.
    Stats,
    /// The curves of a model's scores.
    Evaluation,
    /// A vector that the bank's own code computes.
    Vector,
    /// The histograms of gradient-boosted trees.
    Trees,
}

impl fmt::Display for QueryKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The `[queries]` table of `bank.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryPolicy {
    /// The kinds that the bank answers; none by default.
    pub allow: Vec<QueryKind>,
    /// Whether it answers queries without noise. That makes results exact, and is off because two exact sums can reveal a
    /// bank's answer. Turn it on only for data that the other members may learn; see journal/queries.md.
    pub allow_exact: bool,
    /// The ids of exactly the banks in which a training of trees may differ from the previous one. It is empty because the
    /// difference of two trainings reveals the histograms of those banks. List them once they agree; see journal/trees.md.
    #[serde(deserialize_with = "deserialize_bank_ids")]
    pub allow_changed_banks: BTreeSet<u32>,
    /// The budget of all answers with noise together.
    pub epsilon: f64,
    /// The least `max_records` of a query with noise. The bank clamps its sums to that bound, so two results with
    /// different ones reveal its own sums if it has more records.
    pub max_records_floor: u64,
}

/// Release 0.5 has a boolean here. It names no bank, so it admits no change, and must not fail the whole configuration.
fn deserialize_bank_ids<'de, D: Deserializer<'de>>(input: D) -> Result<BTreeSet<u32>, D::Error> {
    match serde_json::Value::deserialize(input)? {
        serde_json::Value::Bool(_) => Ok(BTreeSet::new()),
        value => BTreeSet::deserialize(&value).map_err(|_| {
            D::Error::custom(format!(
                "queries.allow_changed_banks is {value}; expected the ids of the banks that have agreed to leave or join, such as [3, 7]"
            ))
        }),
    }
}

impl Default for QueryPolicy {
    fn default() -> Self {
        Self {
            allow: Vec::new(),
            allow_exact: false,
            allow_changed_banks: BTreeSet::new(),
            epsilon: 8.0,
            max_records_floor: DEFAULT_MAX_RECORDS,
        }
    }
}

impl QueryPolicy {
    /// Returns whether no key is set.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Checks the range of the budget.
    pub fn validate(&self) -> Result<(), QueryError> {
        check_epsilon("queries.epsilon", self.epsilon)
    }

    /// Checks the `max_records` of a query with noise. The result does not depend on the bank's records.
    pub fn check_max_records(&self, max_records: u64) -> Result<(), QueryError> {
        ensure!(
            max_records >= self.max_records_floor,
            "the query has max_records = {max_records}, which could reveal this bank's own sums; queries.max_records_floor in bank.toml is {}. Lower that to a round number above the bank's record count, or ask without max_records",
            self.max_records_floor
        );
        Ok(())
    }

    /// Checks that a query of `kind` may be answered at the cost `rho`, or exactly, after other queries with `spent_rhos`.
    /// Its earlier rounds have spent `paid_rho` of that cost.
    pub fn check_query(
        &self,
        kind: QueryKind,
        rho: Option<f64>,
        paid_rho: f64,
        spent_rhos: &[f64],
    ) -> Result<(), QueryError> {
        ensure!(
            self.allow.contains(&kind),
            "this bank does not answer \"{kind}\" queries; `allow = [\"{kind}\"]` in the [queries] table of bank.toml allows them"
        );
        let Some(rho) = rho else {
            ensure!(
                self.allow_exact,
                "the query asks for an answer without noise, which needs `allow_exact = true` in the [queries] table of bank.toml"
            );
            return Ok(());
        };
        let rhos = [spent_rhos, &[rho]].concat();
        ensure!(
            compute_delta(&rhos, self.epsilon)? <= DELTA,
            "the query would raise the spent epsilon from {:.3} to {:.3}; queries.epsilon in bank.toml is {}",
            compute_epsilon(&[spent_rhos, &[paid_rho]].concat())?,
            compute_epsilon(&rhos)?,
            self.epsilon
        );
        Ok(())
    }
}

fn check_epsilon(name: &str, epsilon: f64) -> Result<(), QueryError> {
    ensure!(
        (1e-3..=1e3).contains(&epsilon),
        "{name} is {epsilon}; expected 0.001 to 1000"
    );
    Ok(())
}

fn convert_error(error: opendp::error::Error) -> QueryError {
    QueryError(format!("the privacy accountant failed: {error}"))
}

fn compose_costs(rhos: &[f64]) -> Result<opendp::measures::PrivacyProfile, QueryError> {
    (ZeroConcentratedDivergence.compose(rhos.to_vec()))
        .and_then(ZeroConcentratedDivergence::convert)
        .map_err(convert_error)
}

fn compute_delta(rhos: &[f64], epsilon: f64) -> Result<f64, QueryError> {
    compose_costs(rhos)?.delta(epsilon).map_err(convert_error)
}

/// Returns the `epsilon` of answers with the costs `rhos` together.
pub fn compute_epsilon(rhos: &[f64]) -> Result<f64, QueryError> {
    compose_costs(rhos)?.epsilon(DELTA).map_err(convert_error)
}

/// Returns the largest cost, to a relative 1e-7, at which one query has `epsilon`.
pub fn compute_rho(epsilon: f64) -> Result<f64, QueryError> {
    check_epsilon("epsilon", epsilon)?;
    let (mut low, mut high) = (0.0, epsilon);
    for _ in 0..40 {
        let middle = (low + high) / 2.0;
        match compute_delta(&[middle], epsilon)? <= DELTA {
            true => low = middle,
            false => high = middle,
        }
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn policy_refuses_other_kinds_exact_answers_and_an_exceeded_budget() {
        let rho = compute_rho(DEFAULT_EPSILON).unwrap();
        let check = |policy: &QueryPolicy, rho, spent: &[f64]| {
            (policy.check_query(QueryKind::Stats, rho, 0.0, spent)).map_err(|error| error.0)
        };
        let mut policy = QueryPolicy::default();
        assert!(
            check(&policy, Some(rho), &[])
                .unwrap_err()
                .contains("allow = [\"stats\"]")
        );
        policy.allow = vec![QueryKind::Stats];
        assert!(
            check(&policy, None, &[])
                .unwrap_err()
                .contains("allow_exact")
        );
        assert_eq!(check(&policy, Some(rho), &[rho; 42]), Ok(()));
        assert!(
            check(&policy, Some(rho), &[rho; 43])
                .unwrap_err()
                .contains("queries.epsilon")
        );
        assert!(check(&policy, Some(rho), &[f64::NAN]).is_err());
        assert!(check(&policy, Some(1e3), &[]).is_err());
    }

    #[test]
    fn refusal_of_a_training_states_what_its_earlier_rounds_have_spent() {
        let policy = QueryPolicy {
            allow: vec![QueryKind::Trees],
            ..QueryPolicy::default()
        };
        let [paid_rho, rho] = [7.0, 9.0].map(|epsilon| compute_rho(epsilon).unwrap());
        let error = policy.check_query(QueryKind::Trees, Some(rho), paid_rho, &[]);
        assert!(error.unwrap_err().0.contains("from 7.000 to 9.000"));
    }

    #[test]
    fn changed_banks_must_be_named() {
        let parse = |value| {
            toml::from_str::<QueryPolicy>(&format!("allow_changed_banks = {value}"))
                .map(|it| Vec::from_iter(it.allow_changed_banks))
        };
        assert_eq!(
            ["[7, 3]", "false", "true"].map(parse),
            [Ok(vec![3, 7]), Ok(vec![]), Ok(vec![])]
        );
        assert!(parse("3").unwrap_err().message().contains("such as [3, 7]"));
    }

    #[test]
    fn epsilon_and_rho_convert_both_ways() {
        for epsilon in [1e-3, 1.0, 8.0, 1e3] {
            let converted = compute_epsilon(&[compute_rho(epsilon).unwrap()]).unwrap();
            assert!((converted / epsilon - 1.0).abs() < 1e-6, "{converted}");
        }
    }
}
