//! Gradient-boosted trees for binary labels. One query takes many rounds, each of which sums the histograms of one level.
//!
//! Every bank and every reader derives the same trees from those sums, so no operator chooses a split.
//! `docs/trees.md` is the guide, and `journal/trees.md` the privacy argument.

mod records;
mod specification;
mod splits;
mod training;
mod xgboost;

pub use records::Records;
pub use specification::{Feature, Trees};
pub use training::TreeTraining;

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{Query, QueryResult, Totals};

    const FEATURES: &str = r#"
label = "y"
features = [{ name = "a", range = [0, 1], bin_count = 250 }, { name = "b", range = [1, 1e4], bin_count = 250, logarithmic = true }]
"#;

    fn create_records(training: &TreeTraining, rows: &[[f64; 3]]) -> Records {
        let list_column =
            |(index, name): (usize, &str)| (name.into(), rows.iter().map(|it| it[index]).collect());
        let columns = BTreeMap::from_iter(["a", "b", "y"].into_iter().enumerate().map(list_column));
        Records::new(training, &columns).unwrap()
    }

    /// Returns the result of the next round with one bank, and its values.
    fn sum_level(training: &TreeTraining, rows: &[[f64; 3]]) -> (QueryResult, Vec<i128>) {
        let query = training.query.clone();
        let digits = create_records(training, rows).encode_level(
            training,
            1,
            query.count_coordinates().unwrap(),
        );
        let totals = query
            .decode(
                &Vec::from_iter(digits.unwrap().into_iter().map(i32::from)),
                1,
                1,
            )
            .unwrap();
        let Totals::Vector { values, .. } = totals.clone() else {
            unreachable!()
        };
        let round = training.get_next_round();
        (
            QueryResult {
                query,
                round,
                first_round: 1,
                participant_count: 1,
                totals,
            },
            values,
        )
    }

    #[test]
    fn one_record_changes_no_level_by_more_than_the_sensitivity() {
        let query =
            Query::parse_trees(&format!("exact = true\nlearning_rate = 1\n{FEATURES}")).unwrap();
        let mut training = TreeTraining::new(&query, 1).unwrap();
        let rows = Vec::from_iter((0..900).map(|it| {
            [
                f64::from(it % 30) / 30.0,
                f64::from(it),
                f64::from(it % 30 > 20 && it % 7 > 0),
            ]
        }));
        let (sensitivity, mut largest) = (training.trees.create_group(0, 1).sensitivity, 0.0_f64);
        while training.count_remaining_rounds() > 0 {
            let (result, values) = sum_level(&training, &rows);
            for row in [
                [0.1, f64::NAN, 1.0],
                [0.9, f64::INFINITY, 0.0],
                [f64::NAN, -1.0, 1.0],
            ] {
                let changed = sum_level(&training, &[&rows[..], &[row]].concat()).1;
                let squares = values
                    .iter()
                    .zip(changed)
                    .map(|(old, new)| (new - old).pow(2));
                largest = largest.max((squares.sum::<i128>() as f64).sqrt());
            }
            training.apply_result(&result).unwrap();
        }
        assert!((0.98..=1.0).contains(&(largest / sensitivity)), "{largest}");
    }

    /// The measured deviation has a relative standard error of 0.7%.
    #[test]
    fn each_level_has_the_noise_of_its_share_of_the_cost() {
        let query = Query::parse_trees(FEATURES).unwrap();
        let mut training = TreeTraining::new(&query, 1).unwrap();
        training.apply_result(&sum_level(&training, &[]).0).unwrap();
        let root_length = 2 * training.trees.count_bins();
        let noise = Vec::from_iter(
            (0..10).flat_map(|_| sum_level(&training, &[]).1.into_iter().take(root_length)),
        );
        let variance = noise.iter().map(|it| it * it).sum::<i128>() as f64 / noise.len() as f64;
        // There are two features, and 10 trees of depth 3 take 31 rounds.
        let expected = 1026.0 * (2.0 * 31.0 / (2.0 * query.rho.unwrap())).sqrt();
        assert!(
            (variance.sqrt() / expected - 1.0).abs() < 0.05,
            "{variance}"
        );
    }

    #[test]
    fn malformed_specification_is_named() {
        for (old, new, expected) in [
            ("label", "lable", "unknown field `lable`"),
            ("\"y\"", "\"a\"", "column \"a\" is named twice"),
            ("\"a\"", "\"a<1\"", "column \"a<1\": XGBoost allows no"),
            ("[1, 1e4]", "[0, 1e4]", "column \"b\": range is [0, 10000]"),
            ("[0, 1]", "[1e9, 1000000001]", "ascend strictly"),
            ("[0, 1]", "[0, inf]", "finite numbers"),
            ("range = [0, 1], ", "", "column \"a\": expected either"),
            ("range = [0, 1]", "cuts = [1]", "do not apply to cuts"),
            (
                "range = [0, 1], bin_count = 250",
                "cuts = []",
                "its cuts are []",
            ),
            ("250 }", "256 }", "bin_count is 256"),
            ("label", "max_depth = 64\nlabel", "max_depth is 64"),
            (
                "label",
                "tree_count = 334\nlabel",
                "times max_depth is 1002",
            ),
            (
                "label",
                "learning_rate = nan\nlabel",
                "learning_rate is NaN",
            ),
        ] {
            let error = Query::parse_trees(&FEATURES.replace(old, new)).unwrap_err();
            assert!(error.0.contains(expected), "{error}");
        }
    }
}
