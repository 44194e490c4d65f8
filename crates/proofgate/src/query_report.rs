//! Shows the result of a query, as text and as a plot.

use std::{fmt::Write, path::Path};

use proofgate_client::Ledger;
use proofgate_core::text::escape_text;
use proofgate_query::{
    ColumnStats, CurvePoint, Curves, Estimate, QueryPolicy, QueryResult, Totals, TreeTraining,
    compute_epsilon,
};

use crate::{files::write_file, output::print_line};

/// The side of a plot and the space around it, in pixels.
const PLOT_SIZE: f64 = 320.0;
const MARGIN: f64 = 60.0;

/// Prints what a bank has spent of its budget, if it has answered a query.
pub fn print_ledger(ledger: &Ledger, policy: &QueryPolicy) -> anyhow::Result<()> {
    let entries = ledger.list_entries()?;
    let rhos = Vec::from_iter(entries.iter().filter_map(|entry| entry.rho));
    if entries.is_empty() {
        return Ok(());
    }
    print_line(format_args!(
        "queries: {} answers with noise have spent epsilon {:.3} of {}; {} had no noise",
        rhos.len(),
        compute_epsilon(&rhos)?,
        policy.epsilon,
        entries.len() - rhos.len()
    ))
}

/// Writes the complete trees of `training` as an XGBoost model.
pub fn write_trees(path: &Path, training: &TreeTraining) -> anyhow::Result<()> {
    write_file(path, training.to_xgboost_json())?;
    let [count, total_count] = training.count_trees();
    print_line(format_args!(
        "wrote {count} of {total_count} trees to {}",
        path.display()
    ))
}

pub fn print_result(result: &QueryResult) -> anyhow::Result<()> {
    let noise = match result.query.rho {
        Some(rho) => format!(
            "with noise for epsilon {:.3}; parentheses give 95% intervals",
            compute_epsilon(&[rho])?
        ),
        None => "without noise; parentheses give the range that the bins leave".into(),
    };
    print_line(format_args!(
        "round {}: {} banks have answered, {noise}",
        result.round, result.participant_count
    ))?;
    let print_row = |name: &str, estimate: Option<&Estimate>| {
        let text = estimate.map_or("undefined".into(), Estimate::to_string);
        print_line(format_args!(
            "  {:16} {text}",
            escape_text(name).to_string()
        ))
    };
    match &result.totals {
        Totals::Columns(columns) => columns.iter().try_for_each(|(name, stats)| {
            print_line(escape_text(name))?;
            match stats {
                ColumnStats::Numeric {
                    count,
                    missing,
                    below_range,
                    above_range,
                    mean,
                    deviation,
                    quantiles,
                } => {
                    print_row("count", Some(count))?;
                    print_row("missing", Some(missing))?;
                    print_row("below the range", Some(below_range))?;
                    print_row("above the range", Some(above_range))?;
                    print_row("mean", mean.as_ref())?;
                    print_row("deviation", deviation.as_ref())?;
                    (quantiles.iter()).try_for_each(|(level, it)| {
                        print_row(&format!("quantile {level}"), Some(it))
                    })
                }
                ColumnStats::Categorical {
                    categories,
                    other,
                    missing,
                } => {
                    (categories.iter())
                        .try_for_each(|(name, it)| print_row(&format!("{name:?}"), Some(it)))?;
                    print_row("other", Some(other))?;
                    print_row("missing", Some(missing))
                }
            }
        }),
        Totals::Curves(curves) => {
            print_row("positives", Some(&curves.positive_count))?;
            print_row("negatives", Some(&curves.negative_count))?;
            print_row("ROC-AUC", curves.roc_auc.as_ref())?;
            print_row("PR-AUC", curves.pr_auc.as_ref())
        }
        Totals::Vector { values, deviation } => print_line(format_args!(
            "  {} values with noise of deviation {deviation:.3}; --json prints them",
            values.len()
        )),
    }
}

/// Returns an SVG image with the ROC curve and the precision-recall curve.
pub fn draw_curves(curves: &Curves) -> String {
    let list_points = |select: fn(&CurvePoint) -> (f64, f64)| curves.points.iter().map(select);
    let roc = [(0.0, 0.0)].into_iter().chain(list_points(|it| {
        (it.false_positive_rate.value, it.recall.value)
    }));
    let plots = [
        draw_plot(
            ["ROC-AUC", "false-positive rate", "recall"],
            curves.roc_auc,
            roc,
        ),
        draw_plot(
            ["PR-AUC", "recall", "precision"],
            curves.pr_auc,
            list_points(|it| (it.recall.value, it.precision.value)),
        ),
    ];
    let side = PLOT_SIZE + 2.0 * MARGIN;
    format!(
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="{}" height="{side}" font-family="sans-serif" font-size="13" text-anchor="middle">
<rect width="100%" height="100%" fill="white"/>
<g transform="translate({MARGIN} {MARGIN})">{}</g>
<g transform="translate({} {MARGIN})">{}</g>
</svg>
"#,
        2.0 * side,
        plots[0],
        side + MARGIN,
        plots[1]
    )
}

fn draw_plot(
    [title, x_label, y_label]: [&str; 3],
    area: Option<Estimate>,
    points: impl Iterator<Item = (f64, f64)>,
) -> String {
    let (middle, area) = (
        PLOT_SIZE / 2.0,
        area.map_or("undefined".into(), |it| it.to_string()),
    );
    let mut svg = format!(
        r#"<text x="{middle}" y="-16">{title} {area}</text><text x="{middle}" y="{}">{x_label}</text><text transform="translate(-44 {middle}) rotate(-90)">{y_label}</text>"#,
        PLOT_SIZE + 40.0
    );
    for tick in [0.0, 0.25, 0.5, 0.75, 1.0] {
        let offset = tick * PLOT_SIZE;
        _ = write!(
            svg,
            r#"<path d="M{offset} 0V{PLOT_SIZE}M0 {offset}H{PLOT_SIZE}" stroke="lightgray"/><text x="{offset}" y="{}">{tick}</text><text x="-6" y="{}" text-anchor="end">{tick}</text>"#,
            PLOT_SIZE + 18.0,
            PLOT_SIZE - offset + 4.0
        );
    }
    let mut pixels = Vec::from_iter(
        points.map(|(x, y)| format!("{:.1},{:.1}", x * PLOT_SIZE, (1.0 - y) * PLOT_SIZE)),
    );
    pixels.dedup();
    svg + &format!(
        r#"<polyline points="{}" fill="none" stroke="steelblue" stroke-width="2"/>"#,
        pixels.join(" ")
    )
}
