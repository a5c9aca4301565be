// The costliest dashboards, what summaries save, and the views and indexes that would save most.

import { account, watch } from "./api.js";
import { card, fill, html, table } from "./dom.js";
import { bytes, count, distinguished, plural, time } from "./format.js";

const HEADINGS = ["User", "Its costliest run", ["Runs"], ["Reused"], ["CPU"], ["CPU a run"], ["Share"], ["Saved"], "Why no summary"];
/** A proposal that saves a smaller part of all CPU time is folded away. */
const WORTHWHILE_PART = 0.01;
const SUMMARY_HEADINGS = ["Table", ["Summaries"], ["On disk"], ["Saved"], ["Hits"], ["Corrected"], ["Misses"]];

export function advicePage(main, signal) {
  const proposals = html("div.advice");
  const list = html("section.card.flush.scroll.queries");
  const title = account().is_admin ? "Costliest dashboards" : "Your costliest dashboards";
  const summaries = html("section.card.flush.scroll");
  const heading = (text) => html("div.heading", html("h1", text));
  fill(main, heading("Advice"), proposals, heading("Summaries"), summaries, heading(title), list);
  // Once, because it is worked out anew each time, and text that changes cannot be selected.
  watch("/console/api/advice", 2000, signal, (advice) => {
    const none = html("p.empty", "No view or index would save much of what has run so far.");
    const pays = (each) => each.saved_cpu_us >= advice.cpu_us * WORTHWHILE_PART;
    const [best, rest] = [true, false].map((is) => advice.proposals.filter((it) => pays(it) === is).map(proposal(advice)));
    const folded = html("details", html("summary.muted", `${plural(rest.length, "proposal")} that would save under 1%`), rest);
    fill(proposals, best.length ? best : html("section.card", none), rest.length > 0 && folded);
    const rows = advice.dashboards.map(row(advice, distinguished(advice.dashboards.map((each) => each.sql))));
    fill(list, rows.length ? table(HEADINGS, rows) : html("p.empty", "No queries lately."));
    const kept = advice.summaries.map(summaryRow);
    fill(summaries, kept.length ? table(SUMMARY_HEADINGS, kept) : html("p.empty", "No query has left a summary yet."));
    return false;
  });
}

const share = (part, whole) => `${((100 * part) / Math.max(whole, 1)).toFixed(1)}%`;

const proposal = (advice) => (each) =>
  card(
    `${each.kind === "view" ? "A materialized view of" : "An index on"} ${each.table}`,
    `${plural(each.serves.length, "dashboard")}; it would have saved about ${time(each.saved_cpu_us)} of CPU, ` +
      `${share(each.saved_cpu_us, advice.cpu_us)} of all`,
    html("pre.statement", `${each.sql};`),
  );

const row = (advice, texts) => (dashboard, at) => [
  dashboard.user,
  html("span.sql", { title: dashboard.sql }, texts[at]),
  count(dashboard.runs),
  html("span", { title: "Further times, at which it took the result of an identical query" }, count(dashboard.reused)),
  time(dashboard.cpu_us),
  time(dashboard.cpu_us / Math.max(dashboard.runs, 1)),
  share(dashboard.cpu_us, advice.cpu_us),
  time(dashboard.saved_us),
  html("small.cause", whyNoSummary(dashboard)),
];

function whyNoSummary({ unsummarised, saved_us, runs, reused, has_varied }) {
  if (unsummarised || saved_us > 0) return unsummarised;
  if (reused >= runs) return "kept results answer it";
  if (runs === 1) return "it has run only once";
  return has_varied ? "its constants vary; Statements says more" : "Statements says why";
}

const summaryRow = (each) => [
  each.table,
  count(each.count),
  bytes(each.bytes),
  time(each.counts.saved_us),
  ...[each.counts.hits, each.counts.corrected, each.counts.misses].map(count),
];
