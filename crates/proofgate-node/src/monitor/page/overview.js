// Renders the health, the current round, the nodes and the list of past rounds.

import {
  countRefusals, createElement, createLink, createPhaseBadge, describeAbort, describeDelay, formatCount, formatDuration, formatTime,
  getElement, getReplacement, hasEnded, setChildren, setText,
} from "./elements.js";

const PHASES = ["open", "closed", "sealed", "published"];
const HEALTH_CLASSES = { healthy: "accepted", degraded: "pending" };
const MAX_WAIT_COUNT = 3;
/** This many kinds of alarms are shown open, if they have occurred within `RECENT_ALARM_S`. */
const MAX_OPEN_ALARM_COUNT = 3;
const RECENT_ALARM_S = 60;

export function renderHealth({ level, problems }) {
  const className = HEALTH_CLASSES[level] ?? "refused";
  setText("health", level, `badge ${className}`);
  const isStopped = level === "stalled" || level === "unreachable";
  setChildren("problems", ...problems.map((problem, index) =>
    createElement("li", { class: isStopped && index === 0 ? "refused" : "pending" }, createElement("span", {}, problem))));
}

function createAlarmItem(alarm, otherCount = 0) {
  const age = alarm.age_s < 60 ? "in the last minute" : `${Math.floor(alarm.age_s / 60)} min ago`;
  return createElement("li", { class: "refused" },
    createElement("b", {}, alarm.kind),
    createElement("span", {}, `${alarm.node}${alarm.task ? `, task ${alarm.task}` : ""}: ${alarm.message}`),
    createElement("small", {}, otherCount ? `${age}, and on ${otherCount} more node${otherCount > 1 ? "s" : ""}` : age));
}

/** Links to each task, if there are several. */
export function renderTasks(tasks, selectedName) {
  getElement("tasks").hidden = tasks.length < 2;
  const createTaskLink = ({ name, phase, bank_count, ended_round }) =>
    createElement("a", { href: `?task=${name}`, "aria-current": String(name === selectedName) },
      createElement("b", {}, name), ` ${phase} · ${formatCount(bank_count)} banks · ${formatCount(ended_round)} rounds`);
  const focusedUrl = getElement("tasks").querySelector(":focus")?.href;
  setChildren("tasks", ...tasks.map(createTaskLink));
  [...getElement("tasks").children].find((link) => link.href === focusedUrl)?.focus({ preventScroll: true });
}

/** Shows one alarm of each recent kind and task, and folds all others into one line. */
export function renderAlarms(alarms) {
  const sorted = alarms.toSorted((first, second) => first.kind.localeCompare(second.kind) || first.node.localeCompare(second.node));
  const isRecent = (alarm) => alarm.age_s < RECENT_ALARM_S;
  const groups = [...Map.groupBy(sorted.filter(isRecent), (alarm) => `${alarm.kind} ${alarm.task}`).values()].slice(0, MAX_OPEN_ALARM_COUNT);
  setChildren("alarms", ...groups.map((group) => createAlarmItem(group[0], group.length - 1)));
  const folded = sorted.filter((alarm) => !groups.some((group) => group[0] === alarm));
  const kinds = [...new Set(folded.map((alarm) => alarm.kind))];
  getElement("folded").hidden = !folded.length;
  setChildren("folded-summary", `${folded.length} ${groups.length ? "more" : "earlier"} alarm${folded.length > 1 ? "s" : ""}: ${kinds.join(", ")}`);
  setChildren("folded-alarms", ...folded.map((alarm) => createAlarmItem(alarm)));
}

export function renderWeights(weights, advice) {
  setChildren("weights", weights ? `Weight ${weights}.` : "Every bank has the same weight.");
  setChildren("advice", ...advice.map((text) => createElement("li", {}, text)));
}

function formatCountdown(ms) {
  const seconds = Math.ceil(ms / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

export function renderCurrentRound(cluster, waits) {
  const round = cluster.rounds[0] ?? { round: 0, accepted_count: 0, pending_count: 0, refusals: {}, bank_count: cluster.bank_count };
  const [isOpen, isAborted, isIdle] = [round.phase === "open", round.phase === "aborted", !round.round || hasEnded(round)];
  const isStalled = cluster.leader_silence_ms !== null || cluster.lacks_majority;
  setChildren("round-title", round.round ? createLink({ round: round.round }, `Round ${round.round}`) : "No round yet");
  setChildren("phases", ...(isAborted ? ["aborted"] : PHASES).map((phase) =>
    createElement("li", {}, phase === round.phase ? createPhaseBadge(round) : phase)));
  const activity = isOpen ? formatCountdown(round.remaining_ms) : !isIdle ? "Closing" : cluster.is_finished ? "Finished" : cluster.is_paused ? "Paused" : "Opening";
  setText("remaining", isStalled ? "Stalled" : activity, isStalled ? "refused" : "");
  const notes = [
    isOpen && (isStalled ? `round time has stopped, ${formatCountdown(round.remaining_ms)} before the deadline` : "to the deadline"),
    !isIdle && round.extension_ms > 0 && `extended by ${formatDuration(round.extension_ms)}`,
    !isIdle && cluster.ordered_model_hash && "then the model is replaced",
    !isIdle && !isStalled && cluster.is_paused && "then paused",
  ];
  setChildren("remaining-note", notes.filter(Boolean).join(", "));
  getElement("elapsed").value = isOpen ? 1 - round.remaining_ms / (round.duration_ms + round.extension_ms) : Number(!isIdle);
  getElement("elapsed").className = isStalled ? "refused" : "active";
  setChildren("waits", ...waits.slice(0, isStalled ? 0 : MAX_WAIT_COUNT).map((wait) => createElement("li", {}, `Waits for ${wait}`)));
  const isReplaced = Boolean(getReplacement(round));
  setText("accepted", formatCount(round.accepted_count), isReplaced ? "muted" : isAborted ? "void" : "accepted");
  setChildren("accepted-note", isReplaced ? "the round replaced the model" : isAborted ? "void: the round was aborted" : `of ${formatCount(round.bank_count)} banks`);
  setText("pending", formatCount(round.pending_count), round.pending_count ? "pending" : "muted");
  setText("refused", formatCount(countRefusals(round)), countRefusals(round) ? "refused" : "muted");
  setChildren("refused-note", round.round ? `in round ${round.round}` : "");
}

export function renderPastRounds(rounds, rowCount) {
  const createCell = (className, ...children) => createElement("td", { class: className }, ...children);
  const createNote = (className, text) => createElement("tr", { class: "note" }, createElement("td", { class: className, colspan: 7 }, text));
  const isVoid = (round) => round.abort_reason && !getReplacement(round);
  setChildren("rounds", ...rounds.slice(0, rowCount).flatMap((round) => [
    createElement("tr", {},
      createCell("", createLink({ round: round.round }, round.round)),
      createCell("optional", formatTime(round.times.ended_unix_ms)),
      createCell("", createPhaseBadge(round)),
      createCell(isVoid(round) ? "number void" : "number", `${formatCount(round.accepted_count)}${isVoid(round) ? " void" : ""}`),
      createCell("number", formatCount(countRefusals(round))),
      createCell("number", formatDuration(round.times.closing_ms)),
      createCell("optional", isVoid(round) ? "unchanged" : createElement("code", { title: round.model_hash }, round.model_hash.slice(0, 16)))),
    round.abort_reason && createNote(isVoid(round) ? "refused" : "active", describeAbort(round.abort_reason)),
    round.delays.length > 0 && createNote("muted", describeDelay(round.delays[0])),
  ]));
  getElement("older").hidden = rounds.length <= rowCount;
}

function describeNodeState(node) {
  if (node.is_unknown) return ["unknown", "muted"];
  if (node.is_drained && node.is_up) return ["drained", "muted"];
  if (node.is_drained && !node.node.startsWith("coordinator")) return ["stopped", "muted"];
  return node.is_up ? ["up", "accepted"] : ["down", "refused"];
}

export function renderNodes({ nodes, voters, leader }) {
  const [upCount, unknownCount] = ["is_up", "is_unknown"].map((flag) => nodes.filter((node) => node[flag]).length);
  setChildren("node-count", `${upCount} of ${nodes.length} up${unknownCount ? `, ${unknownCount} unknown without a leader` : ""}`);
  setChildren("nodes", ...nodes.map((node) => {
    const details = [
      node.site !== null && `site ${node.site}`,
      node.node === `coordinator-${leader}` && "leader",
      node.node.startsWith("coordinator") && !voters.some((id) => node.node === `coordinator-${id}`) && "not voting",
      node.upload_count > 0 && `uploads: ${formatCount(node.upload_count)}`,
    ];
    const [state, className] = describeNodeState(node);
    return createElement("li", { title: node.address ?? "" },
      createElement("span", {}, node.node),
      createElement("span", { class: "detail" }, details.filter(Boolean).join(" · ")),
      createElement("span", { class: `state ${className}` }, state));
  }));
}
