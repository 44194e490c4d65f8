// Polls the node, and renders the view that the URL names: `#round=5`, `#bank=38`, both, or the overview. `?task=wire` selects a task.

import { renderArrivals, renderTrends } from "./charts.js";
import { renderBank, renderRefusals, renderRoundDetail } from "./details.js";
import { createElement, formatCount, formatTime, getElement, hasEnded, setChildren, TASK_NAME } from "./elements.js";
import { renderAlarms, renderCurrentRound, renderHealth, renderNodes, renderPastRounds, renderTasks, renderWeights } from "./overview.js";

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 3000;
/**
 * The status brings the latest rounds. All others are fetched this often, and when some are missing. A coordinator that has been
 * down copies its missed rounds for a while, so the interval then starts at `HISTORY_RETRY_MS`, and doubles.
 */
const HISTORY_INTERVAL_MS = 300000;
const HISTORY_TIMEOUT_MS = 60000;
const HISTORY_RETRY_MS = 2000;
/** Twice what a coordinator records. */
const MAX_ROUND_COUNT = 10080;
const PAGE_ROW_COUNT = 10;
const MAX_BANK_ID = 2 ** 32 - 1;

/** The ended rounds that this tab has seen. `latestNumber` is the newest one that a status has listed. */
const createHistory = (clusterId) => ({ clusterId, rounds: new Map(), latestNumber: 0, fetchAt: 0, intervalMs: HISTORY_INTERVAL_MS, isFetching: false, fetchCount: 0 });
let roundHistory = createHistory(null);
let rowCount = PAGE_ROW_COUNT;
let answeredAt = null;
/** What the trends were last drawn from. Drawing thousands of rounds is too slow for every poll. */
let trendInputs = null;
/** A refresh that a later one has overtaken renders nothing. */
let refreshCount = 0;

/** Returns the JSON at `path` as `value`, or the node's message as `error`. Throws if the node does not answer. */
async function fetchJson(path, parameters = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  const query = new URLSearchParams(Object.entries({ ...parameters, task: TASK_NAME }).filter(([, value]) => value !== null));
  const response = await fetch(`${path}?${query}`, { signal: AbortSignal.timeout(timeoutMs) });
  if (response.status >= 500) throw new Error(`${path} has status ${response.status}`);
  return response.ok ? { value: await response.json() } : { value: null, error: await response.text() };
}

function parseSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const parseNumber = (name) => (/^\d{1,15}$/.test(parameters.get(name)) ? Number(parameters.get(name)) : null);
  return { bank: parseNumber("bank"), round: parseNumber("round") };
}

/** Adds the node's whole history to `history` in the background, since it has megabytes. It removes no round. */
async function fetchHistory(history) {
  Object.assign(history, { isFetching: true, fetchAt: performance.now() + history.intervalMs, intervalMs: Math.min(2 * history.intervalMs, HISTORY_INTERVAL_MS) });
  const { value: rounds } = await fetchJson("rounds.json", {}, HISTORY_TIMEOUT_MS).catch(() => ({}));
  history.isFetching = false;
  history.fetchCount += 1;
  if (!rounds) history.fetchAt = performance.now() + HISTORY_RETRY_MS;
  for (const round of rounds?.filter(hasEnded) ?? []) history.rounds.set(round.round, round);
}

/** Adds the rounds of a status to the history, and returns its rounds, newest first. */
function updateHistory(cluster) {
  if (cluster.cluster_id !== roundHistory.clusterId) roundHistory = createHistory(cluster.cluster_id);
  const ended = cluster.rounds.filter(hasEnded);
  // A tab in the background polls rarely, and a round may leave the status in between.
  const oldestNumber = cluster.rounds.at(-1)?.round ?? 0;
  if (oldestNumber > roundHistory.latestNumber + 1) roundHistory.fetchAt = 0;
  roundHistory.latestNumber = Math.max(roundHistory.latestNumber, ended[0]?.round ?? oldestNumber - 1);
  if (!roundHistory.isFetching && performance.now() >= roundHistory.fetchAt) fetchHistory(roundHistory);
  for (const round of ended) roundHistory.rounds.set(round.round, round);
  const rounds = [...roundHistory.rounds.values()].sort((first, second) => second.round - first.round);
  for (const round of rounds.splice(MAX_ROUND_COUNT)) roundHistory.rounds.delete(round.round);
  return rounds;
}

/** Fetches the status, and what the selected view needs besides. */
async function fetchView() {
  const [{ value: status, error }, selection] = [await fetchJson("status.json"), parseSelection()];
  if (!status) throw new RangeError(error);
  if (!status.cluster) return { status };
  const { bank, round } = selection;
  const number = round ?? (bank === null ? status.cluster.rounds[0]?.round : null);
  const [detail, outcomes] = await Promise.all([
    number ? fetchJson("round.json", { round: number }) : null,
    bank !== null && (bank > MAX_BANK_ID ? { error: `A bank's id is at most ${MAX_BANK_ID}.` } : fetchJson("bank.json", selection)),
  ]);
  return { status, selection, detail: detail?.value ?? null, outcomes };
}

function renderView({ status: { node, health, alarms, waits, weights, advice, cluster, tasks }, selection, detail, outcomes }) {
  document.title = [health.level, cluster?.task, node, "proofgate"].filter(Boolean).join(" · ");
  renderHealth(health);
  renderAlarms(alarms);
  renderTasks(tasks, TASK_NAME ?? "default");
  getElement("cluster").hidden = getElement("lookup").hidden = !cluster;
  if (!cluster) return setChildren("identity", node);
  setChildren("identity", `${node} · cluster ${cluster.cluster_id.slice(0, 8)} · term ${cluster.term} · log index ${formatCount(cluster.applied_index)}`);
  const { bank, round } = selection;
  const view = round === null ? (bank === null ? "overview" : "bank") : !detail ? "missing-round" : bank === null ? "round" : "bank-round";
  for (const section of document.querySelectorAll("[data-views]")) section.hidden = !section.dataset.views.split(" ").includes(view);
  if (bank !== null) renderBank(bank, round, outcomes);
  if (round !== null) renderRoundDetail(round, detail, cluster.rounds[0]?.round ?? 0);
  getElement("arrivals-card").hidden = getElement("reasons-card").hidden = !detail;
  renderRefusals(view === "overview" ? cluster.rounds.slice(0, 2) : detail ? [detail.status] : []);
  // The chart takes its height from the refusals beside it.
  if (detail) renderArrivals(detail);
  getElement("weights-card").hidden = view !== "overview" || !(weights || advice.length);
  const rounds = updateHistory(cluster);
  if (view !== "overview") return;
  renderWeights(weights, advice);
  renderCurrentRound(cluster, waits);
  renderPastRounds(rounds, rowCount);
  renderNodes(cluster);
  const inputs = JSON.stringify([rounds.length, rounds.slice(0, 2), roundHistory.fetchCount, getElement("span").value, getElement("trends").clientWidth]);
  if (inputs !== trendInputs) renderTrends(rounds);
  trendInputs = inputs;
}

async function refreshPage() {
  const refreshIndex = ++refreshCount;
  let refusal = null;
  const view = await fetchView().catch((error) => void (refusal = error instanceof RangeError ? error.message : null));
  if (refreshIndex !== refreshCount) return;
  document.body.classList.toggle("stale", !view);
  if (view) {
    answeredAt = Date.now();
    renderView(view);
  }
  if (!view?.status.is_ready) Object.assign(roundHistory, { fetchAt: Math.min(roundHistory.fetchAt, performance.now() + HISTORY_RETRY_MS), intervalMs: HISTORY_RETRY_MS });
  if (view) return;
  const level = refusal ? "unknown task" : "unreachable";
  document.title = `${level} · proofgate`;
  const problem = refusal ? createElement("span", {}, `This node does not run the task "${TASK_NAME}". `, createElement("a", { href: "?" }, "Show the default task"))
    : `This node does not answer.${answeredAt ? ` The page shows its state at ${formatTime(answeredAt)}.` : ""}`;
  renderHealth({ level, problems: [problem] });
}

async function pollNode() {
  await refreshPage().finally(() => setTimeout(pollNode, POLL_INTERVAL_MS));
}

function showSelection() {
  for (const [name, value] of Object.entries(parseSelection())) getElement("lookup").elements[name].value = value ?? "";
  scrollTo(0, 0);
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const entries = [...new FormData(event.target)].map(([name, value]) => [name, value.replace("bank-", "")]);
  location.hash = new URLSearchParams(entries.filter(([, value]) => value));
});
getElement("older").addEventListener("click", () => {
  rowCount *= 4;
  refreshPage();
});
getElement("span").addEventListener("change", refreshPage);
addEventListener("hashchange", () => {
  showSelection();
  refreshPage();
});
setChildren("time-zone", `Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`);
if (TASK_NAME) getElement("status-link").search = new URLSearchParams({ task: TASK_NAME });
showSelection();
pollNode();
