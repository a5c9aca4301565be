// The costliest dashboards, what summaries save, and the views and indexes that would save most.

import { account, watch } from "./api.js";
import { card, fill, html, table } from "./dom.js";
import { bytes, count, plural, time } from "./format.js";

const HEADINGS = ["Its costliest run", "User", ["Runs"], ["CPU"], ["CPU a run"], ["Share"], ["Saved"], "Why no summary"];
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
    fill(proposals, advice.proposals.length ? advice.proposals.map(proposal(advice)) : html("section.card", none));
    const rows = advice.dashboards.map(row(advice));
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

const row = (advice) => (dashboard) => [
  html("span.sql", { title: dashboard.sql }, dashboard.sql.slice(0, 400)),
  dashboard.user,
  count(dashboard.runs),
  time(dashboard.cpu_us),
  time(dashboard.cpu_us / dashboard.runs),
  share(dashboard.cpu_us, advice.cpu_us),
  time(dashboard.saved_us),
  dashboard.unsummarised ?? "",
];

const summaryRow = (each) => [
  each.table,
  count(each.count),
  bytes(each.bytes),
  time(each.counts.saved_us),
  ...[each.counts.hits, each.counts.corrected, each.counts.misses].map(count),
];
