// Every worker as a cell, by zone. The fewer there are, the more a cell says.

import { card, facts, html, key, percent } from "./dom.js";
import { byName, count, plural, roundUp, sum, time } from "./format.js";

/** Keeps an idle cluster from looking hot. */
const LEAST_TOP_US = 2_000;

const loadUs = (worker) => worker.backlog_us / worker.cores;
export const isAway = (worker) => worker.state === "down" || worker.state === "suspect";

export function heatMap(workers) {
  const size = workers.length <= 16 ? "large" : workers.length <= 120 ? "medium" : "small";
  const loads = workers
    .filter((worker) => !isAway(worker))
    .map(loadUs)
    .sort((a, b) => a - b);
  // One stray worker among hundreds must not wash out the rest.
  const topUs = roundUp(Math.max(LEAST_TOP_US, loads[Math.floor(loads.length * 0.99)] ?? 0));
  const zones = [...Map.groupBy(workers, (worker) => worker.zone)].sort(([a], [b]) => byName(a, b));
  const legend = html(
    "span.keys",
    html("span.key", "0", html("i.ramp"), time(topUs)),
    key("suspect", "suspected"),
    key("down", "down"),
    key("copying", "repairing or moving"),
  );
  return card(
    ["Load by zone", html("small", "estimated work in flight per core")],
    legend,
    html(
      `div.zones.${size}`,
      zones.map(([name, members]) => zone(name, members, size, topUs)),
    ),
  );
}

function zone(name, workers, size, topUs) {
  const here = workers.filter((worker) => !isAway(worker));
  const mean = here.length > 0 && ` · mean ${time(sum(here, loadUs) / here.length)}`;
  const cells = workers.toSorted((a, b) => byName(a.name, b.name)).map((worker) => cell(worker, size, topUs));
  return html(
    "div.zone",
    { style: { "--workers": workers.length } },
    html("h3", name, html("small", plural(workers.length, "worker"), mean)),
    html("div.cells", cells),
  );
}

function cell(worker, size, topUs) {
  const heat = Math.min(1, loadUs(worker) / topUs);
  const reading = isAway(worker) ? stateName(worker) : time(loadUs(worker));
  const element = html(
    `div.cell.${worker.state}`,
    {
      style: { "--heat": percent(heat) },
      tip: () => details(worker),
      role: "img",
      "aria-label": `${worker.name}: ${stateName(worker)}`,
    },
    size !== "small" && html("span", worker.name),
    size === "large" && [
      html("strong", reading),
      html("small", `${plural(worker.cores, "core")} · ${plural(worker.replicas, "replica")}`),
    ],
  );
  element.classList.toggle("hot", heat > 0.55);
  element.classList.toggle("copying", worker.lagging + worker.arriving + worker.leaving > 0);
  return element;
}

export const stateName = (worker) => (worker.state === "suspect" ? "suspected" : worker.state);

const details = (worker) => [
  html("b", `${worker.name} · ${stateName(worker)}`),
  facts([
    ["In flight per core", time(loadUs(worker))],
    ["Cores", count(worker.cores)],
    worker.slowdown > 1 && ["Slower than most", `${worker.slowdown.toFixed(1)}×`],
    ["Replicas", count(worker.replicas)],
    worker.lagging > 0 && ["Being repaired", count(worker.lagging)],
    worker.arriving > 0 && ["Moving in", count(worker.arriving)],
    worker.leaving > 0 && ["Moving out", count(worker.leaving)],
  ]),
];
