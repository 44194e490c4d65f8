//! Selects enrolled banks by their ids.

use std::{ops::RangeInclusive, str::FromStr};

use anyhow::{Context, ensure};
use proofgate_client::Operator;
use proofgate_core::{BankId, PublicKey};

/// Ranges of ids, or `None` for all banks.
#[derive(Clone)]
pub struct BankList(Option<Vec<RangeInclusive<u32>>>);

impl FromStr for BankList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if text == "all" {
            return Ok(Self(None));
        }
        let parse_range = |item: &str| {
            let ids = item.trim().trim_start_matches("bank-");
            let (first, last) = ids.split_once('-').unwrap_or((ids, ids));
            let range = first.parse().ok()?..=last.parse().ok()?;
            (!range.is_empty()).then_some(range)
        };
        let ranges = text.split(',').map(|item| {
            parse_range(item).with_context(|| {
                format!(
                    "{item:?} is no id or ascending range; expected a list such as 1-20,35, or all"
                )
            })
        });
        Ok(Self(Some(ranges.collect::<anyhow::Result<_>>()?)))
    }
}

impl BankList {
    /// Returns the banks with the keys that the cluster has enrolled, in ascending order.
    pub async fn resolve_keys(
        &self,
        operator: &Operator,
    ) -> anyhow::Result<Vec<(BankId, PublicKey)>> {
        let mut banks = (operator
            .to_cluster()
            .get_administration()
            .await?
            .roster
            .banks)
            .clone();
        if let Some(ranges) = &self.0 {
            for id in ranges.iter().cloned().flatten() {
                ensure!(
                    banks.contains_key(&BankId(id)),
                    "--banks names bank {id}, which is not enrolled in the cluster; `proofgate operator enroll` adds it"
                );
            }
            banks.retain(|bank, _| ranges.iter().any(|range| range.contains(&bank.0)));
        }
        Ok(Vec::from_iter(
            banks.iter().map(|(&bank, it)| (bank, it.key)),
        ))
    }
}
