// The cluster at a glance.

import { watch } from "./api.js";
import { chart, counts, times } from "./chart.js";
import { card, figure, fill, html, table } from "./dom.js";
import { byName, count, names, plural, sum, time } from "./format.js";
import { heatMap, isAway, stateName } from "./heat-map.js";
import { pastTraffic, showPast } from "./history.js";
import { chosenRange, rangePicker } from "./range.js";

const TROUBLED_LISTED = 8;
const RATE_OVER_S = 5;

export function clusterPage(main, signal) {
  // The picker stays in place, since a refresh would close it.
  const [top, charts, rest] = [html("div.results"), html("div"), html("div.results")];
  const range = chosenRange();
  fill(main, top, html("div.heading", html("h2", "Traffic"), html("div.end", rangePicker())), charts, rest);
  if (range) showPast(charts, pastTraffic(range, signal), signal, (past) => fill(charts, traffic(past.points, past.span)));
  watch("/console/api/overview", 1000, signal, (overview) => {
    const workers = overview.workers.filter((worker) => worker.state !== "removed");
    fill(top, heading(overview, workers), overview.impact && impact(overview, workers));
    if (!range) fill(charts, traffic(overview.history));
    fill(rest, heatMap(workers), replicas(workers));
  });
}

function heading({ coordinators, version, unready, impact }, workers) {
  const named = (items) => names(items.map((item) => item.name).sort(byName));
  const are = (items, what) =>
    items.length > 0 && `${named(items)} ${items.length > 1 ? "are" : "is"} ${what}`;
  const troubles = [
    unready,
    impact?.unreadable.count > 0 && `${plural(impact.unreadable.count, "table")} cannot be read`,
    are(
      coordinators.filter((coordinator) => !coordinator.answered),
      "not answering",
    ),
    are(
      workers.filter((worker) => worker.state === "down"),
      "down",
    ),
    are(
      workers.filter((worker) => worker.state === "suspect"),
      "suspected",
    ),
    are(
      workers.filter((worker) => worker.lagging > 0),
      "catching up",
    ),
    workers.length === 0 && "No worker has joined",
  ].filter(Boolean);
  const size = [plural(workers.length, "worker"), plural(coordinators.length, "coordinator")];
  return html(
    "div.heading",
    html("h1", "Cluster"),
    troubles.length
      ? troubles.map((text) => html("span.pill.warn", text))
      : html("span.pill.good", "Healthy"),
    html("span.muted.end", [...size, `data version ${count(version)}`].join(" · ")),
  );
}

function impact(overview, workers) {
  const { impact: { unreadable, unwritable }, unready } = overview;
  const tables = ({ count: all, first }, what) => {
    const more = all > first.length ? ` and ${count(all - first.length)} more` : "";
    return all > 0 && html("p", html("b", what), ` ${first.join(", ")}${more}`);
  };
  const isWell = !unready && unreadable.count + unwritable.count === 0;
  return card(
    "What this means",
    null,
    unready && html("p", "This coordinator is not ready, so any statement may fail."),
    isWell && html("p", "Every bucket of your tables still has the replicas to be read and written."),
    tables(unreadable, "Some rows can be neither read nor written in:"),
    tables(unwritable, "Some rows can be read but not written in:"),
    html("p", repair(overview, workers)),
  );
}

function repair({ impact, replace_after_us, is_repair_overdue }, workers) {
  if (impact.unreadable.count > 0)
    return "No worker in reach has those rows. Bring back one that has, restore a backup, or accept the loss.";
  if (workers.some((worker) => worker.arriving > 0)) return "Replicas are being copied to other workers.";
  if (impact.lacks_workers)
    return "Too few workers are left to hold every replica. Start those that are away, or add others.";
  if (is_repair_overdue)
    return "No replica is being copied, though a worker has been away for long enough. Start it, or drain it.";
  return `Repair begins when a worker has been away for ${time(replace_after_us)}.`;
}

/** Of the present, unless it has a `span`. */
function traffic(history, span) {
  const { rate, p95Us, waiting, running } = span ? worst(history) : latest(history);
  const peak = span ? ", at most" : "";
  const panel = (headline, series, scale) => html("section.card", headline, chart(history, series, scale, span));
  const series = (field, label, tone) => ({ field, label, tone });
  return html(
    "div.traffic",
    panel(
      figure(`Queries a second${peak}`, rate < 10 ? rate.toFixed(1) : count(rate)),
      [series("ended", "ended", "first"), series("failed", "failed", "bad")],
      counts,
    ),
    panel(
      figure(`Query time, p95${peak}`, p95Us ? time(p95Us) : "–"),
      [series("p95_us", "p95", "first"), series("p50_us", "median", "second")],
      times,
    ),
    panel(
      figure(`Queue${peak}`, [count(waiting), html("small", `waiting, ${count(running)} running`)]),
      [series("waiting", "waiting", "warn"), series("running", "running", "first")],
      counts,
    ),
  );
}

function latest(history) {
  const lately = history.slice(-RATE_OVER_S);
  const rate = lately.length
    ? sum(lately, (point) => point.ended) / (lately.at(-1).unix_s - lately[0].unix_s + 1)
    : 0;
  const { waiting = 0, running = 0 } = history.at(-1) ?? {};
  return { rate, p95Us: lately.findLast((point) => point.p95_us !== null)?.p95_us, waiting, running };
}

function worst(history) {
  const most = (field) => Math.max(0, ...history.map((point) => point[field]));
  return { rate: most("ended"), p95Us: most("p95_us"), waiting: most("waiting"), running: most("running") };
}

function replicas(workers) {
  const away = (worker) => (isAway(worker) ? worker.replicas : 0);
  const total = (label, of, note, tone) => {
    const number = sum(workers, of);
    return figure(label, count(number), note, number > 0 ? tone : "plain");
  };
  const weight = (worker) => away(worker) + worker.lagging + worker.arriving + worker.leaving;
  const troubled = workers.filter((worker) => weight(worker) > 0 || worker.state !== "up");
  troubled.sort((a, b) => weight(b) - weight(a));
  const row = (worker) => [
    html("b", worker.name),
    worker.zone,
    html(`span.pill.${{ up: "good", down: "bad" }[worker.state] ?? "warn"}`, stateName(worker)),
    ...[worker.replicas, worker.lagging, worker.arriving, worker.leaving].map((n) => (n ? count(n) : "–")),
  ];
  const headings = ["Worker", "Zone", "State", ["Replicas"], ["Lagging"], ["Moving in"], ["Moving out"]];
  return card(
    "Replicas",
    troubled.length > TROUBLED_LISTED &&
      `${TROUBLED_LISTED} of ${plural(troubled.length, "worker")} are listed`,
    html(
      "div.figures",
      total("In all", (worker) => worker.replicas, "copies of buckets", "plain"),
      total("Out of reach", away, "on workers that do not answer", "bad"),
      total("Lagging", (worker) => worker.lagging, "that lack some commits", "warn"),
      total("Moving", (worker) => worker.arriving, "being copied to other workers", "first"),
    ),
    troubled.length > 0 && html("div.scroll", table(headings, troubled.slice(0, TROUBLED_LISTED).map(row))),
  );
}
