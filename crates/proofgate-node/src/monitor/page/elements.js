// Builds elements and formats values. A value enters the document only as text, never as markup.

const SVG_TAGS = ["circle", "line", "path", "polygon", "rect", "svg", "text", "title"];

/** The task that the URL selects, or `null` for the default one. */
export const TASK_NAME = new URLSearchParams(location.search).get("task");

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => count.toLocaleString("en-US");
export const formatNumber = (value) => value.toLocaleString("en-US", { maximumSignificantDigits: 4 });
export const formatShare = (share) => share.toLocaleString("en-US", { style: "percent", maximumFractionDigits: 1 });
export const countRefusals = (round) => Object.values(round.refusals).reduce((sum, count) => sum + count, 0);
/** Returns the order for which `round` replaced the model. Such a round is certified as an abort, but is no failure. */
export const getReplacement = (round) => round.abort_reason?.model_replaced;
export const hasEnded = (round) => round.phase === "published" || round.phase === "aborted";

export function formatDuration(ms) {
  if (ms === null) return "–";
  if (ms > 0 && ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 60000) return `${Number((ms / 1000).toFixed(1))} s`;
  const seconds = Math.floor(ms / 1000);
  return `${Math.floor(seconds / 60)} min${seconds % 60 ? ` ${seconds % 60} s` : ""}`;
}

export function formatTime(unixMs, parts = { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit" }) {
  return unixMs === null ? "–" : new Date(unixMs).toLocaleString("en-GB", parts);
}

export function describeAbort({ operator, too_few_participants: tooFew, data_lost: lost, model_replaced: replaced }) {
  if (replaced?.source_round === null) return `${replaced.operator} loaded a model with ${formatCount(replaced.dimension)} trained parameters`;
  if (replaced) return `${replaced.operator} rolled the model back to round ${replaced.source_round}`;
  if (operator) return `${operator.operator}: ${operator.reason}`;
  return tooFew ? `${tooFew.accepted} of ${tooFew.required} required updates` : `${lost.lost_count} updates lost`;
}

export const describeDelay = (delay) => `Waited ${formatDuration(delay.duration_ms)} for ${delay.cause}`;

/** Creates an element. A child that is `false` or `null` is left out. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.includes(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.filter((child) => child !== false && child !== null));
  return element;
}

export const createBadge = (text, className) => createElement("span", { class: `badge ${className}` }, text);
export const createLink = (parameters, text) => createElement("a", { href: `#${new URLSearchParams(parameters)}` }, text);
export const createPhaseBadge = (round) => (getReplacement(round) ? createBadge("replaced", "active")
  : createBadge(round.phase, { published: "accepted", aborted: "refused" }[round.phase] ?? "active"));

/** Replaces the children of `id` only if they differ, which preserves a text selection and a click. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children.filter((child) => child !== false && child !== null));
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

export function setText(id, text, className) {
  setChildren(id, text);
  getElement(id).className = className;
}
