//! Prints the roster, the operators' keys, the promotions and the log of orders.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use proofgate_client::Operator;
use proofgate_core::{
    BankId, BankSizes, WeightClasses,
    state::{OperationRecord, PromotionRecord, Roster},
    text::{escape_text, restore_text},
};

use crate::output::{print_json, print_line};

pub fn print_roster(roster: &Roster, sizes: Option<&BankSizes>, json: bool) -> anyhow::Result<()> {
    let classes = WeightClasses::from_sizes(sizes);
    let find_size = |bank: &BankId| {
        let weight = classes.get_class(*bank).get_nominal_weight();
        Some((sizes?.sizes.get(bank), weight))
    };
    if json {
        let mut value = serde_json::to_value(roster)?;
        for (bank, (size, weight)) in
            (roster.banks.keys()).filter_map(|bank| Some((bank, find_size(bank)?)))
        {
            let entry = &mut value["banks"][bank.to_string()];
            (entry["size"], entry["weight"]) = (size.copied().into(), weight.into());
        }
        return print_json(&value);
    }
    let exclusions = &roster.exclusions;
    let banks = roster.banks.iter().map(|(bank, enrollment)| {
        let size = match find_size(bank) {
            Some((Some(size), weight)) => format!(", size {size}, weight {weight}"),
            Some((None, weight)) => format!(", no size, weight {weight}"),
            None => String::new(),
        };
        // No order names the round, so the state after an eviction has 0.
        let first_round = match enrollment.first_round {
            0 => String::new(),
            round => format!(" from round {round}"),
        };
        format!(
            "enrolled bank-{bank} with key {}{first_round}{size}",
            enrollment.key
        )
    });
    banks
        .chain(
            exclusions
                .revoked_keys
                .iter()
                .map(|key| format!("revoked key {key}")),
        )
        .chain(
            exclusions
                .revoked_principals
                .iter()
                .map(|principal| format!("revoked {principal}")),
        )
        .chain(
            exclusions
                .drained_nodes
                .iter()
                .map(|node| format!("drained {node}")),
        )
        .try_for_each(print_line)
}

/// Prints the approval threshold, and every pinned operator's key with its grant.
pub async fn print_keys(operator: &Operator, json: bool) -> anyhow::Result<()> {
    let state = operator.list_proposals().await?.state;
    let (chain, threshold) = (
        &state.operator_chain,
        state.operator_chain.get_approval_threshold(),
    );
    let approved_count = chain.list_approved_orders().count();
    let mut keys = (chain.list_operators())
        .filter_map(|(id, key)| Some((id, key, chain.get_grant(id)?, state.roster.is_revoked(id))));
    if json {
        let keys = Vec::from_iter(keys.map(|(operator, key, grant, is_revoked)| {
            serde_json::json!({
                "operator": operator,
                "key": key,
                "role": grant.role,
                "site": grant.site,
                "tasks": grant.tasks,
                "is_revoked": is_revoked,
            })
        }));
        return print_json(
            &serde_json::json!({ "approval_threshold": threshold, "approved_order_count": approved_count, "keys": keys }),
        );
    }
    print_line(format_args!(
        "approval threshold {threshold}, {approved_count} approved orders"
    ))?;
    keys.try_for_each(|(operator, key, grant, is_revoked)| {
        let (grant, suffix) = (
            escape_text(&grant.to_string()),
            if is_revoked { " (revoked)" } else { "" },
        );
        print_line(format_args!("{operator} is {grant} with key {key}{suffix}"))
    })
}

/// Prints the promotions of each tag, oldest first.
pub async fn print_promotions(operator: &Operator, json: bool) -> anyhow::Result<()> {
    let chain = operator.get_ordered_state().await?.chain;
    let committees = operator.get_session().get_committees();
    let tags = BTreeSet::from_iter(chain.list_promotions().map(|(.., it)| &it.tag));
    let mut records = (tags.iter()).flat_map(|tag| chain.list_promotion_records(&committees, tag));
    match json {
        true => print_json(&Vec::from_iter(records)),
        false => records.try_for_each(|record| print_line(describe_promotion(&record))),
    }
}

pub fn describe_promotion(record: &PromotionRecord) -> String {
    let promotion = &record.promotion;
    let approvers = Vec::from_iter(record.approvers.iter().map(ToString::to_string));
    let source = match promotion.source_cluster == record.cluster_id {
        true => String::new(),
        false => format!(" in cluster {:.16}", promotion.source_cluster),
    };
    format!(
        "promotion {} to {}: model {} of round {}{source}, approved by {} at {}",
        record.number,
        escape_text(&promotion.tag),
        promotion.state.model.hash,
        promotion.round,
        approvers.join(", "),
        format_unix_time(record.unix_time_s)
    )
}

pub fn print_record(record: &OperationRecord) -> anyhow::Result<()> {
    let approvers = Vec::from_iter(record.approvers.iter().map(ToString::to_string));
    let suffix = match (&record.error, approvers.join(", ")) {
        (Some(error), _) => format!(" (refused: {error})"),
        (None, names) if names.is_empty() => names,
        (None, names) => format!(" (approved by {names})"),
    };
    print_line(format_args!(
        "{} {} {}{suffix}",
        format_unix_time(record.unix_time_s),
        record.operator,
        restore_text(&record.description)
    ))
}

pub fn format_unix_time(unix_time_s: u64) -> humantime::Rfc3339Timestamp {
    // The end of the year 9999, after which RFC 3339 has no notation.
    const MAX_UNIX_TIME_S: u64 = 253_402_300_799;
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_time_s.min(MAX_UNIX_TIME_S));
    humantime::format_rfc3339_seconds(time)
}
