// Draws the arrivals of one round, and the trends over many.

import {
  countRefusals, createElement, formatCount, formatDuration, formatNumber, formatShare, formatTime, getElement, getReplacement, hasEnded, setChildren, setText,
} from "./elements.js";

const DAY_MS = 86400000;
const LEFT_MARGIN = 50;
const TREND_HEIGHT = 120;
const MIN_TREND_WIDTH = 280;
const TREND_GAP = 24;
/** The rounds that fall within this many pixels are drawn as their mean and their range. */
const BUCKET_WIDTH = 4;

/** Returns the grid lines and the labels for values from `min` to `max`, and the scale that they follow. */
function createValueAxis(min, max, { width, height, tickCount, format }) {
  const range = max - min || Math.abs(max) / 10 || 1;
  const magnitude = 10 ** Math.floor(Math.log10(range / tickCount));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude * tickCount >= range) * magnitude;
  const first = Math.floor(min / step);
  const last = Math.max(first + 1, Math.ceil(max / step));
  const getY = (value) => height - 20 - ((value / step - first) / (last - first)) * (height - 28);
  const shapes = Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step).flatMap((value) => [
    createElement("line", { x1: LEFT_MARGIN, x2: width, y1: getY(value), y2: getY(value) }),
    createElement("text", { x: LEFT_MARGIN - 8, y: getY(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  return { shapes, getY };
}

const createLabel = (x, height, anchor, text) => createElement("text", { x, y: height - 3, "text-anchor": anchor }, text);

export function renderArrivals({ status: round, arrivals }) {
  const { width, height } = getElement("arrivals").getBoundingClientRect();
  const deadlineMs = round.duration_ms + round.extension_ms;
  const samples = arrivals.map((sample) => ({ ms: sample.elapsed_ms, counts: [sample.accepted_count, sample.pending_count, sample.refused_count] }));
  if (samples.length && !hasEnded(round)) samples.push({ ...samples.at(-1), ms: Math.max(samples.at(-1).ms, deadlineMs - round.remaining_ms) });
  const sumCounts = (sample, seriesCount) => sample.counts.slice(0, seriesCount).reduce((sum, count) => sum + count, 0);
  const peak = Math.max(5, round.bank_count, ...samples.map((sample) => sumCounts(sample, 3)));
  const { shapes, getY } = createValueAxis(0, peak, { width, height, tickCount: 5, format: formatCount });
  const getX = (ms) => LEFT_MARGIN + (ms / Math.max(deadlineMs, samples.at(-1)?.ms ?? 0)) * (width - LEFT_MARGIN - 1);
  // A sample is taken when a count changes, so the previous counts hold until then.
  const listPoints = (seriesCount) => samples.flatMap((sample, index) =>
    [samples[index - 1] ?? sample, sample].map((source) => [getX(sample.ms), getY(sumCounts(source, seriesCount))]));
  const acceptedClass = round.phase === "aborted" ? "void" : "accepted";
  for (const [index, name] of [acceptedClass, "pending", "refused"].entries()) {
    shapes.push(createElement("polygon", { class: name, points: [...listPoints(index + 1), ...listPoints(index).reverse()] }));
  }
  shapes.push(
    createElement("line", { class: "deadline", x1: getX(deadlineMs), x2: getX(deadlineMs), y1: 0, y2: getY(0) }),
    createLabel(LEFT_MARGIN, height, "start", "opening"),
    createLabel(Math.max(getX(deadlineMs), LEFT_MARGIN + 190), height, "end", `deadline, after ${formatDuration(deadlineMs)}`),
  );
  setChildren("arrivals", ...shapes);
  setText("accepted-legend", acceptedClass === "void" ? "void" : "receipted", acceptedClass);
  const isUnobserved = !samples.length && hasEnded(round);
  // A refusal such as `late` is in no log entry, and so has no round time.
  const unloggedCount = samples.length && hasEnded(round) ? countRefusals(round) - samples.at(-1).counts[2] : 0;
  const remark = getReplacement(round) ? ", which took no update" : isUnobserved ? ", which this coordinator did not observe"
    : unloggedCount > 0 ? `, without ${formatCount(unloggedCount)} late or otherwise unlogged` : "";
  setChildren("arrivals-note", `round ${round.round}${remark}`);
}

function listTrends(rounds) {
  const metricNames = new Set(rounds.flatMap((round) => round.report?.metrics.map((metric) => metric.name) ?? []));
  return [
    { name: "Participation", format: formatShare, min: 0, max: 1,
      getValue: (round) => (round.phase === "aborted" ? 0 : round.accepted_count / round.bank_count) },
    { name: "Time to close", format: formatDuration, min: 0, getValue: (round) => round.times.closing_ms },
    { name: "Clipped share", format: formatShare, min: 0, getValue: (round) => round.report && round.report.clipped_count / round.accepted_count },
    ...[...metricNames].sort().map((name) => (
      { name: `${name} before the round`, format: formatNumber, getValue: (round) => round.report?.metrics.find((metric) => metric.name === name)?.mean })),
  ];
}

/** Draws one value of `rounds`, which are in ascending order. */
function createTrend(trend, rounds, width) {
  const points = rounds.map((round) => ({ round, time: round.times.ended_unix_ms, value: trend.getValue(round) }))
    .filter((point) => Number.isFinite(point.value));
  const caption = createElement("figcaption", {}, createElement("span", {}, trend.name), createElement("b", {}, points.at(-1)?.round === rounds.at(-1) ? trend.format(points.at(-1).value) : "–"));
  if (!points.length) return createElement("figure", {}, caption, createElement("p", { class: "empty" }, "No round has a value for this."));
  const values = points.map((point) => point.value);
  const { shapes, getY } = createValueAxis(trend.min ?? Math.min(...values), trend.max ?? Math.max(...values),
    { width, height: TREND_HEIGHT, tickCount: 3, format: trend.format });
  const times = rounds.map((round) => round.times.ended_unix_ms);
  const [start, end] = [Math.min(...times), Math.max(...times)];
  const getX = (time) => LEFT_MARGIN + 3 + (end > start ? (time - start) / (end - start) : 1) * (width - LEFT_MARGIN - 6);

  const buckets = [...Map.groupBy(points, (point) => Math.floor(getX(point.time) / BUCKET_WIDTH)).values()];
  let [path, previous] = ["", null];
  for (const bucket of buckets) {
    const [first, last, bucketValues] = [bucket[0], bucket.at(-1), bucket.map((point) => point.value)];
    const [x, mean] = [getX((first.time + last.time) / 2), bucketValues.reduce((sum, value) => sum + value) / bucket.length];
    const isAfterPause = !previous || first.time - previous.time > 3 * first.round.duration_ms + 60000;
    path += `${isAfterPause ? "M" : "L"}${x} ${getY(mean)}`;
    previous = last;
    const isAborted = bucket.some((point) => point.round.phase === "aborted");
    const label = bucket.length > 1 ? `mean of rounds ${first.round.round} to ${last.round.round}` : `round ${first.round.round}`;
    shapes.push(
      createElement("line", { class: "range", x1: x, x2: x, y1: getY(Math.min(...bucketValues)), y2: getY(Math.max(...bucketValues)) }),
      createElement("circle", { class: isAborted ? "refused" : buckets.length < 30 || isAfterPause ? "active" : "clear", cx: x, cy: getY(mean), r: 2.5 },
        createElement("title", {}, `${trend.format(mean)}: ${label}, ${formatTime(last.time)}`)));
  }
  const parts = end - start < DAY_MS / 2 ? { timeStyle: "medium" } : { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit" };
  return createElement("figure", {}, caption, createElement("svg", { width, height: TREND_HEIGHT, role: "img", "aria-label": `${trend.name} over time` },
    createElement("path", { d: path }), ...shapes,
    end > start && createLabel(LEFT_MARGIN, TREND_HEIGHT, "start", formatTime(start, parts)),
    createLabel(width, TREND_HEIGHT, "end", formatTime(end, parts))));
}

/** Draws the trends of `endedRounds`, which are in descending order. */
export function renderTrends(endedRounds) {
  const timed = endedRounds.filter((round) => round.times.ended_unix_ms !== null && !getReplacement(round));
  const spanMs = Number(getElement("span").value) * DAY_MS;
  const rounds = timed.filter((round) => timed[0].times.ended_unix_ms - round.times.ended_unix_ms <= spanMs).reverse();
  setChildren("trends-note", rounds.length ? `rounds ${rounds[0].round} to ${rounds.at(-1).round}` : "");
  if (!rounds.length) return setChildren("trends", createElement("p", { class: "empty" }, "No round has ended yet."));
  const [trends, totalWidth] = [listTrends(rounds), getElement("trends").clientWidth + TREND_GAP];
  const maxColumnCount = Math.max(1, Math.floor(totalWidth / (MIN_TREND_WIDTH + TREND_GAP)));
  const columnCount = Math.ceil(trends.length / Math.ceil(trends.length / maxColumnCount));
  setChildren("trends", ...trends.map((trend) => createTrend(trend, rounds, Math.floor(totalWidth / columnCount) - TREND_GAP - 1)));
}
