// Renders status.json. Values enter the document only as text nodes, never as markup.
"use strict";

const POLL_INTERVAL_MS = 250;
const REQUEST_TIMEOUT_MS = 3000;
const MAX_SAMPLE_COUNT = 2400;
const PHASES = ["open", "closed", "sealed", "published"];
const SERIES = ["accepted", "pending", "refused"];

/** The counts of the current round at each poll since the page was loaded. */
const samples = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatSeconds = (ms) => `${(ms / 1000).toFixed(1)} s`;
const countRefusals = (round) => Object.values(round.refusals).reduce((sum, count) => sum + count, 0);
const hasEnded = (round) => round.phase === "published" || round.phase === "aborted";

function formatClock(ms) {
  if (ms < 60000) return formatSeconds(ms);
  const seconds = Math.floor(ms / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

function createElement(tag, attributes, ...children) {
  const isSvg = ["line", "polygon", "text"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Replaces the children of `id` only if they differ, which preserves a text selection. */
function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

function renderHealth(text, className) {
  setChildren("health", text);
  getElement("health").className = `badge ${className}`;
}

function renderRound(cluster, round) {
  setChildren("round-title", round.round ? `Round ${round.round}` : "No round yet");
  const phases = round.phase === "aborted" ? ["aborted"] : PHASES;
  setChildren("phases", ...phases.map((phase) => createElement("li", { class: phase === round.phase ? "current" : "" }, phase)));
  const isOpen = round.phase === "open";
  const isIdle = !round.round || hasEnded(round);
  setChildren("remaining", isOpen ? formatClock(round.remaining_ms) : !isIdle ? "Closing" : cluster.is_paused ? "Paused" : "Opening");
  const notes = [
    isOpen && "to the deadline",
    !isIdle && round.extension_ms > 0 && `extended by ${formatSeconds(round.extension_ms)}`,
    !isIdle && cluster.is_paused && "then paused",
  ];
  setChildren("remaining-note", notes.filter(Boolean).join(", "));
  getElement("elapsed").value = isOpen ? 1 - round.remaining_ms / (round.duration_ms + round.extension_ms) : Number(!isIdle);
  setChildren("accepted", formatCount(round.accepted_count));
  setChildren("accepted-note", `of ${formatCount(cluster.bank_count)} banks`);
  setChildren("pending", formatCount(round.pending_count));
  setChildren("refused", formatCount(countRefusals(round)));
  setChildren("refused-note", "in this round");
}

function renderChart(round) {
  const now = performance.now();
  samples.push({ time: now, round: round.round, counts: [round.accepted_count, round.pending_count, countRefusals(round)] });
  samples.splice(0, samples.length - MAX_SAMPLE_COUNT);
  const sumSeries = (sample, seriesCount) => sample.counts.slice(0, seriesCount).reduce((sum, count) => sum + count, 0);
  const peak = Math.max(4, ...samples.map((sample) => sumSeries(sample, SERIES.length)));
  const magnitude = 10 ** Math.floor(Math.log10(peak / 4));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude * 5 >= peak) * magnitude;
  const maxCount = Math.ceil(peak / step) * step;
  const spanMs = Math.max(10000, now - samples[0].time);
  const { width, height } = getElement("chart").getBoundingClientRect();
  const [left, top, bottom] = [44, 8, height - 20];
  const getX = (time) => width - ((now - time) / spanMs) * (width - left);
  const getY = (count) => bottom - (count / maxCount) * (bottom - top);

  const shapes = [];
  for (let count = 0; count <= maxCount; count += step) {
    const y = getY(count);
    shapes.push(createElement("line", { x1: left, x2: width, y1: y, y2: y }));
    shapes.push(createElement("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatCount(count)));
  }
  for (const [number, roundSamples] of Map.groupBy(samples, (sample) => sample.round)) {
    const listPoints = (seriesCount) => roundSamples.map((sample) => [getX(sample.time), getY(sumSeries(sample, seriesCount))]);
    for (const [index, name] of SERIES.entries()) {
      shapes.push(createElement("polygon", { class: name, points: [...listPoints(index + 1), ...listPoints(index).reverse()] }));
    }
    const [start, end] = [getX(roundSamples[0].time), getX(roundSamples.at(-1).time)];
    if (number && end - start > 56) {
      shapes.push(createElement("text", { x: (start + end) / 2, y: height - 3, "text-anchor": "middle" }, `round ${number}`));
    }
  }
  getElement("chart").replaceChildren(...shapes);
}

function renderRefusals(rounds) {
  const totals = new Map();
  for (const [reason, count] of rounds.flatMap((round) => Object.entries(round.refusals))) {
    totals.set(reason, (totals.get(reason) ?? 0) + count);
  }
  const max = Math.max(...totals.values());
  const rows = [...totals].sort((first, second) => second[1] - first[1]).map(([reason, value]) =>
    createElement("li", {}, createElement("code", {}, reason), formatCount(value), createElement("progress", { value, max })));
  setChildren("reasons", ...(rows.length ? rows : [createElement("li", { class: "empty" }, "None")]));
}

function describeAbort({ operator, too_few_participants: tooFew, data_lost: lost }) {
  if (operator) return `${operator.operator}: ${operator.reason}`;
  return tooFew ? `${tooFew.accepted} of ${tooFew.required} required updates` : `${lost.lost_count} updates lost`;
}

function renderHistory(rounds) {
  const createNumberCell = (text) => createElement("td", { class: "number" }, text);
  setChildren("rounds", ...rounds.filter(hasEnded).map((round) => createElement("tr", {},
    createElement("td", {}, round.round),
    createElement("td", {}, createElement("span", { class: `badge ${round.abort_reason ? "refused" : "accepted"}` }, round.phase)),
    createNumberCell(formatCount(round.accepted_count)),
    createNumberCell(formatCount(countRefusals(round))),
    createNumberCell(round.extension_ms ? formatSeconds(round.extension_ms) : "–"),
    createElement("td", {}, round.abort_reason
      ? describeAbort(round.abort_reason)
      : createElement("code", { title: round.model_hash ?? "" }, round.model_hash?.slice(0, 24) ?? "")))));
}

function renderNodes(cluster) {
  const voters = cluster.voters.map((id) => `coordinator-${id}`);
  setChildren("node-count", `${cluster.nodes.filter((node) => node.is_up).length} of ${cluster.nodes.length} up`);
  setChildren("nodes", ...cluster.nodes.map((node) => {
    const details = [
      node.node === `coordinator-${cluster.leader}` && "leader",
      node.node.startsWith("coordinator") && !voters.includes(node.node) && "not voting",
      node.is_ingest && `${formatCount(node.upload_count)} uploads`,
    ];
    const [state, className] = !node.is_up ? ["down", "refused"] : node.is_drained ? ["drained", "pending"] : ["up", "accepted"];
    return createElement("li", { title: node.address ?? "" },
      createElement("span", {}, node.node),
      createElement("span", { class: "detail" }, details.filter(Boolean).join(" · ")),
      createElement("span", { class: `state ${className}` }, state));
  }));
}

function renderStatus({ node, is_ready: isReady, alarms, cluster }) {
  document.title = `${node} · proofgate`;
  renderHealth(...(!isReady ? ["not ready", "pending"] : alarms.length ? ["alarm", "refused"] : ["ready", "accepted"]));
  setChildren("alarms", ...alarms.map((alarm) =>
    createElement("li", {}, createElement("b", {}, alarm.kind), createElement("span", {}, `${alarm.node}: ${alarm.message}`))));
  getElement("cluster").hidden = !cluster;
  if (!cluster) return setChildren("identity", node);
  setChildren("identity", `${node} · cluster ${cluster.cluster_id.slice(0, 8)} · term ${cluster.term} · log index ${formatCount(cluster.applied_index)}`);
  const round = cluster.rounds[0] ?? { round: 0, accepted_count: 0, pending_count: 0, refusals: {} };
  renderRound(cluster, round);
  renderChart(round);
  renderRefusals(cluster.rounds);
  renderHistory(cluster.rounds);
  renderNodes(cluster);
}

async function pollStatus() {
  const status = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  document.body.classList.toggle("stale", !status);
  if (status) renderStatus(status);
  else renderHealth("unreachable", "refused");
}

pollStatus();
