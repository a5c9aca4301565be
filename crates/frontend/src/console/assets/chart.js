// A few lines over the last minutes, or over a span of the past.

import { facts, html, key, percent, svg } from "./dom.js";
import { clock, count, roundUp, time } from "./format.js";

const SPAN_S_MIN = 60;
/** A point that is further than so many steps from the one before starts a new line. */
const GAP_STEPS = 3;

/** A scale gives the levels to label, and each value's height from 0 to 1. */
export function counts(values) {
  const top = roundUp(Math.max(4, ...values));
  return { format: (value) => (value < 10 ? `${Number(value.toFixed(2))}` : count(value)), levels: [0, top / 2, top], height: (value) => value / top };
}

/** Logarithmic, or one slow second would flatten five minutes. */
export function times(valuesUs) {
  const powers = (valuesUs.length ? valuesUs : [1e4]).map((us) => Math.log10(Math.max(us, 1e3)));
  const least = Math.floor(Math.min(...powers));
  const decades = Math.max(2, Math.ceil(Math.max(...powers)) - least);
  const levels = Array.from({ length: decades + 1 }, (_, decade) => 10 ** (least + decade));
  return { format: time, levels, height: (us) => Math.max(0, Math.log10(us) - least) / decades };
}

/** Each series has a `field` of the points, a `label` and a `tone`. */
export function chart(points, series, scale, span) {
  const { endS = points.at(-1)?.unix_s ?? Date.now() / 1000, stepS = 1 } = span ?? {};
  const spanS = span ? endS - span.startS : Math.max(SPAN_S_MIN, endS - (points[0]?.unix_s ?? endS));
  const values = series.flatMap(({ field }) => points.map((point) => point[field]));
  const { format, levels, height } = scale(values.filter((value) => value !== null));
  const x = (point) => 1 - (endS - point.unix_s) / spanS;

  const draw = ({ field, tone }) =>
    runs(points.filter((point) => point[field] !== null), stepS).map((run) => {
      const line = `M${run.map((point) => `${x(point)},${1 - height(point[field])}`).join(" ")}h0`;
      const area = `${line}V1H${x(run[0])}z`;
      return svg(`g.${tone}`, svg("path.area", { d: area }), svg("path.line", { d: line }));
    });
  const tip = (event, plot) => {
    const { left, width } = plot.getBoundingClientRect();
    const unixS = Math.round((endS - spanS * (1 - (event.clientX - left) / width)) / stepS) * stepS;
    const point = points.find((point) => point.unix_s === unixS);
    const value = ({ field, label }) => [label, point[field] === null ? "none" : format(point[field])];
    return point && [html("b", clock(unixS)), facts(series.map(value))];
  };
  const level = (value) =>
    html("div.level", { style: { bottom: percent(height(value)) } }, html("span", format(value)));
  // A red line along the floor would raise an alarm about nothing.
  const drawn = series.filter(({ field }) => points.some((point) => point[field] > 0));
  const lines = svg("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, drawn.toReversed().map(draw));
  return html(
    "div.chart",
    html("div.plot", { tip }, levels.map(level), lines),
    html(
      "div.chart-foot",
      html("span", clock(endS - spanS)),
      html(
        "span.keys",
        series.map(({ tone, label }) => key(tone, label)),
      ),
      html("span", span ? clock(endS) : "now"),
    ),
  );
}

function runs(points, stepS) {
  const all = [];
  points.forEach((point, index) => {
    if (index === 0 || point.unix_s - points[index - 1].unix_s > GAP_STEPS * stepS) all.push([]);
    all.at(-1).push(point);
  });
  return all;
}
