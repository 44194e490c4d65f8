//! Finds the metrics that have worsened by the amount that the operator has set.

use crate::plan::check_positive;
use crate::{RoundReport, SettingsError, TrainingSettings};

/// A metric whose latest mean is worse than its best one by the set amount, or more.
#[derive(Clone, Debug, PartialEq)]
pub struct WorsenedMetric<'a> {
    /// The declared name.
    pub name: &'a str,
    /// The latest round that has a mean of it, with that mean.
    pub latest: (u64, f64),
    /// The latest round with the best mean, with that mean.
    pub best: (u64, f64),
}

impl TrainingSettings {
    /// Lists each alarm's setting, metric and amount, and the sign of a change for the worse.
    fn list_metric_alarms(&self) -> impl Iterator<Item = (&'static str, &String, f64, f64)> {
        let tables = [
            ("alarm_on_fall", &self.alarm_on_fall, -1.0),
            ("alarm_on_rise", &self.alarm_on_rise, 1.0),
        ];
        tables.into_iter().flat_map(|(setting, table, sign)| {
            (table.iter()).map(move |(name, &amount)| (setting, name, amount, sign))
        })
    }

    pub(crate) fn check_metric_alarms(&self) -> Result<(), SettingsError> {
        for (setting, name, amount, _) in self.list_metric_alarms() {
            check_positive(setting, amount)?;
            if !self.metrics.contains_key(name) {
                let name = name.chars().take(128).collect();
                return Err(SettingsError::UndeclaredAlarm { setting, name });
            }
        }
        Ok(())
    }

    /// Compares the reports that `list_reports` returns with their rounds, latest first.
    pub fn list_worsened_metrics<'a, R: Iterator<Item = (u64, &'a RoundReport)>>(
        &self,
        list_reports: impl Fn() -> R,
    ) -> impl Iterator<Item = WorsenedMetric<'_>> {
        self.list_metric_alarms()
            .filter_map(move |(_, name, amount, sign)| {
                let mut means = list_reports().filter_map(|(round, report)| {
                    let metric = report.metrics.iter().find(|it| it.name == *name)?;
                    Some((round, metric.mean?))
                });
                let latest = means.next()?;
                let best =
                    means.min_by(|first, second| (sign * first.1).total_cmp(&(sign * second.1)))?;
                (sign * (latest.1 - best.1) >= amount).then_some(WorsenedMetric {
                    name,
                    latest,
                    best,
                })
            })
    }
}
