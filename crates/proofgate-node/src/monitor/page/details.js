// Renders one round with its banks, and the outcomes of one bank.

import {
  createBadge, createElement, createLink, createPhaseBadge, describeAbort, describeDelay, formatCount, formatDuration, formatNumber, formatShare,
  formatTime, getReplacement, setChildren, TASK_NAME,
} from "./elements.js";

/** Every other outcome is the reason of a refusal. */
const OUTCOME_CLASSES = { included: "accepted", accepted: "accepted", pending: "pending", void: "void", absent: "muted", not_enrolled: "muted" };
const MAX_RANGE_COUNT = 120;
/** Some details hold digests, and so differ for every bank. */
const MAX_DETAIL_COUNT = 4;

const createOutcomeBadge = (outcome) => createBadge(outcome, Object.hasOwn(OUTCOME_CLASSES, outcome) ? OUTCOME_CLASSES[outcome] : "refused");
const countBanks = (ranges) => ranges.reduce((sum, [first, last]) => sum + last - first + 1, 0);
const createEmptyItem = (text) => createElement("li", { class: "empty" }, text);

/** Lists the refusals of each of `rounds` apart. A late header arrives when the next round is already open. */
export function renderRefusals(rounds) {
  const max = Math.max(...rounds.flatMap((round) => Object.values(round.refusals)));
  setChildren("reasons", ...rounds.map((round) => {
    const rows = Object.entries(round.refusals).sort((first, second) => second[1] - first[1]).map(([reason, value]) =>
      createElement("li", {}, createElement("code", {}, reason), formatCount(value), createElement("progress", { class: "refused", value, max })));
    return createElement("div", {}, createElement("h3", {}, `Round ${round.round}`), createElement("ul", {}, ...(rows.length ? rows : [createEmptyItem("None")])));
  }));
}

function listFacts(round) {
  const { times, report } = round;
  const share = formatShare(round.accepted_count / round.bank_count);
  return [
    ["Opened", formatTime(times.opened_unix_ms)],
    ["Closed", formatTime(times.closed_unix_ms)],
    ["Ended", formatTime(times.ended_unix_ms)],
    ["Time to close", formatDuration(times.closing_ms)],
    ["Extended by", formatDuration(round.extension_ms || null)],
    ["Receipts", `${formatCount(round.accepted_count)} of ${formatCount(round.bank_count)}${round.abort_reason && !getReplacement(round) ? ", void" : ` (${share})`}`],
    ...(report ? [
      ["Clipped share", formatShare(report.clipped_count / round.accepted_count)],
      ["Median L2 norm", `${formatNumber(report.median_l2_norm)}, bound ${formatNumber(report.l2_bound)}`],
      ...report.metrics.map((metric) => [`${metric.name} before the round`, `${metric.mean === null ? "–" : formatNumber(metric.mean)} (${formatCount(metric.reporter_count)} banks)`]),
    ] : []),
  ];
}

function createBankList(number, groups) {
  const ranges = groups.flatMap((group) => group.banks).sort(([first], [second]) => first - second);
  const links = ranges.slice(0, MAX_RANGE_COUNT).flatMap(([first, last]) =>
    [", ", first === last ? createLink({ bank: first, round: number }, first) : `${first}–${last}`]).slice(1);
  const omittedCount = countBanks(ranges.slice(MAX_RANGE_COUNT));
  return createElement("p", { class: "detail" }, "Banks ", ...links, omittedCount > 0 && ` and ${formatCount(omittedCount)} more`);
}

/** Creates one item for each outcome, the most frequent first. */
function createOutcomeItems(number, allGroups) {
  const outcomes = [...Map.groupBy(allGroups, (group) => group.outcome)]
    .map(([outcome, groups]) => ({ outcome, groups, bankCount: countBanks(groups.flatMap((group) => group.banks)) }));
  return outcomes.sort((first, second) => second.bankCount - first.bankCount).map(({ outcome, groups, bankCount }) => createElement("li", {},
    createElement("span", {}, createElement("b", {}, formatCount(bankCount)), " ", createOutcomeBadge(outcome)),
    createElement("div", {}, ...(groups.length > MAX_DETAIL_COUNT
      ? ["look up a bank for its details", createBankList(number, groups)]
      : groups.flatMap((group) => [group.detail, createBankList(number, [group])])))));
}

/** Renders round `number`. `detail` is `null` if the coordinator has no record of it. */
export function renderRoundDetail(number, detail, latestNumber) {
  const round = detail?.status;
  setChildren("detail-title", `Round ${number} `, round ? createPhaseBadge(round) : null);
  setChildren("detail-links",
    number > 1 && number <= latestNumber + 1 && createLink({ round: number - 1 }, "Previous"),
    number < latestNumber && createLink({ round: number + 1 }, "Next"),
    createLink({}, "Overview"));
  setChildren("delays", ...(round?.delays ?? []).map((delay) => createElement("li", {}, describeDelay(delay))));
  if (!round) {
    setChildren("facts");
    return setChildren("detail-note", number > latestNumber ? "This round has not opened." : "This coordinator has no record of this round.");
  }
  const replacement = getReplacement(round);
  setChildren("detail-note", replacement ? `${describeAbort(round.abort_reason)}. ` : null, round.abort_reason && !replacement
    ? createElement("span", { class: "refused" }, `Nothing was applied. ${describeAbort(round.abort_reason)}`)
    : round.model_hash && createElement("span", { class: "detail" }, "Model ", createElement("code", {}, round.model_hash)));
  setChildren("facts", ...listFacts(round).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
  setChildren("groups", ...(detail.groups.length ? createOutcomeItems(number, detail.groups)
    : [createEmptyItem(`This address does not show single banks. Run: proofgate status --round ${number}${TASK_NAME ? ` --task ${TASK_NAME}` : ""}`)]));
}

/** Renders the answer of `bank.json`, for round `number` or, if that is `null`, for the latest rounds. */
export function renderBank(bank, number, { value: outcomes, error }) {
  setChildren("bank-title", number === null ? `Bank ${bank} in the latest rounds` : `Bank ${bank} in round ${number}`);
  setChildren("bank-links", number === null ? createLink({}, "Overview") : createLink({ bank }, "This bank's latest rounds"));
  if (!outcomes?.length) return setChildren("bank-outcomes", createEmptyItem(error ?? "There is no record of such a round."));
  setChildren("bank-outcomes", ...outcomes.map(({ round, opened_unix_ms: openedMs, outcome, detail }) => createElement("li", {},
    createElement("span", {}, number === null && createLink({ bank, round }, `Round ${round}`), " ", createOutcomeBadge(outcome)),
    createElement("span", {}, detail),
    openedMs !== null && createElement("small", {}, `opened ${formatTime(openedMs)}`))));
}
