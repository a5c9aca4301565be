// A few lines over the last minutes.

import { facts, html, key, percent, svg } from "./dom.js";
import { clock, roundUp } from "./format.js";

const SPANS_S = [60, 120, 300];
/** A point that is further than this from the one before starts a new line. */
const GAP_S = 3;

/** Each series has a `field` of the points, a `label` and a `tone`. */
export function chart(points, series, { format, leastTop }) {
  const endS = points.at(-1)?.unix_s ?? 0;
  const spanS = SPANS_S.find((spanS) => spanS >= endS - (points[0]?.unix_s ?? 0)) ?? SPANS_S.at(-1);
  const top = roundUp(Math.max(leastTop, ...series.flatMap(({ field }) => points.map((at) => at[field]))));
  const x = (point) => 1 - (endS - point.unix_s) / spanS;

  const draw = ({ field, tone }) =>
    runs(points.filter((point) => point[field] !== null)).map((run) => {
      const line = `M${run.map((point) => `${x(point)},${1 - point[field] / top}`).join(" ")}h0`;
      const area = `${line}V1H${x(run[0])}z`;
      return svg(`g.${tone}`, svg("path.area", { d: area }), svg("path.line", { d: line }));
    });
  const tip = (event, plot) => {
    const { left, width } = plot.getBoundingClientRect();
    const unixS = Math.round(endS - spanS * (1 - (event.clientX - left) / width));
    const point = points.find((point) => point.unix_s === unixS);
    const value = ({ field, label }) => [label, point[field] === null ? "none" : format(point[field])];
    return point && [html("b", clock(unixS)), facts(series.map(value))];
  };
  const level = (part) =>
    html("div.level", { style: { bottom: percent(part) } }, html("span", format(top * part)));
  // A red line along the floor would raise an alarm about nothing.
  const drawn = series.filter(({ field }) => points.some((point) => point[field] > 0));
  const lines = svg("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, drawn.toReversed().map(draw));
  return html(
    "div.chart",
    html("div.plot", { tip }, [0, 0.5, 1].map(level), lines),
    html(
      "div.chart-foot",
      html("span", `${spanS / 60} min ago`),
      html(
        "span.keys",
        series.map(({ tone, label }) => key(tone, label)),
      ),
      html("span", "now"),
    ),
  );
}

function runs(points) {
  const all = [];
  points.forEach((point, index) => {
    if (index === 0 || point.unix_s - points[index - 1].unix_s > GAP_S) all.push([]);
    all.at(-1).push(point);
  });
  return all;
}
