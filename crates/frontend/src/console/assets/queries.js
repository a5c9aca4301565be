// Running and recent queries, of all coordinators.

import { account, cancel, watch } from "./api.js";
import { choices, fill, html, table } from "./dom.js";
import { preparation } from "./findings.js";
import { clock, count, plural, time } from "./format.js";
import { pastQueries, showPast, standIn, STANDS_IN } from "./history.js";
import { absences, chosenRange, lastMinutes, rangePicker } from "./range.js";
import { SOURCES, whyItWaited } from "./reasons.js";

const KINDS = {
  any: "All",
  running: "Running",
  slow: "Over 1 s",
  recovered: "Retried or hedged",
  failed: "Failed",
};
const HEADINGS = [
  "State",
  "Query",
  "User",
  "Application",
  "Coordinator",
  "Started",
  ["Time"],
  ["Waited"],
  ["CPU"],
  "Served by",
  ["Rows"],
  ["Instances"],
  "",
];

const NONE = "No such queries in this time.";
const STOPS = { timeout: "Timed out", rollback: "Rolled back", cancel: "Cancelled" };

/** As many as a coordinator sends. */
const LISTED_MAX = 100;

/** Outlasts a look at one query. */
const search = { kind: "any", containing: "" };

/** The ids of those that were cancelled from here. */
const cancelled = new Set();

export const isLive = (query) => ["Planning", "Queued", "Running"].includes(query.state);

export function statePill({ state, stopped_by }) {
  if (state.Failed?.code === "Cancelled") {
    return html(`span.pill.${stopped_by === "timeout" ? "bad" : "plain"}`, STOPS[stopped_by ?? "cancel"]);
  }
  if (state.Failed) return html("span.pill.bad", { title: state.Failed.message }, "Failed");
  return html(`span.pill.${{ Finished: "good", Queued: "warn", "Left the list": "plain" }[state] ?? "first"}`, state);
}

export function cancelButton(query) {
  const onclick = async ({ target }) => {
    target.disabled = true;
    const wasRunning = await cancel(query.id).catch(() => null);
    if (wasRunning) cancelled.add(query.id);
    fill(target, { true: "Cancelled", false: "Had ended", null: "No answer" }[wasRunning]);
  };
  return isLive(query) && html("button.danger", { id: `cancel-${query.id}`, onclick }, "Cancel");
}

export function queriesPage(main, signal) {
  const list = html("section.card.flush.scroll.queries");
  const status = html("span.muted.end");
  const show = (queries, note) => {
    fill(status, queries.length < LISTED_MAX ? note : `${note}; only the newest ${LISTED_MAX}`);
    fill(list, queries.length ? table(HEADINGS, queries.map(row)) : html("p.empty", NONE));
  };
  const showRange = (range, note) => (until) =>
    showPast(list, pastQueries(range, search, until), until, (queries) => show(queries, note));
  const range = chosenRange();
  let searching = new AbortController();
  const find = (change) => {
    searching.abort();
    searching = new AbortController();
    const path = `/console/api/queries?${new URLSearchParams(Object.assign(search, change))}`;
    const until = AbortSignal.any([signal, searching.signal]);
    if (range) return showRange(range, "From the history")(until);
    const past = standIn(until, showRange(lastMinutes(60), STANDS_IN));
    let shown = null;
    watch(path, 1000, until, (queries) => {
      if (search.kind === "any" && !search.containing && past(queries.map((query) => query.text))) return;
      // Rows that move cannot be clicked. One that was live and is no longer found may have ended in any way.
      const isHeld = shown?.length > 0 && list.matches(":hover");
      const ending = (old) => (cancelled.has(old.id) ? { Failed: { code: "Cancelled" } } : "Left the list");
      const gone = (old) => (isLive(old) || old.state === "Left the list" ? { ...old, state: ending(old) } : old);
      const now = (old) => queries.find((query) => query.id === old.id) ?? gone(old);
      shown = isHeld ? shown.map(now) : queries;
      show(shown, isHeld ? "Held still under the pointer" : "Newest first");
    });
  };
  const filter = html("input", {
    type: "search",
    placeholder: "Filter by SQL or user",
    "aria-label": "Filter by SQL or user",
    value: search.containing,
    // The history is not searched for each letter.
    [range ? "onchange" : "oninput"]: () => find({ containing: filter.value }),
  });
  const kinds = choices("kind", KINDS, search.kind, (kind) => find({ kind }));
  const title = html("h1", account().is_admin ? "Queries" : "Your queries");
  fill(
    main,
    html("div.heading", title, kinds, filter, status, rangePicker()),
    !range && absences(signal),
    list,
  );
  find({});
}

function row(query) {
  const { instances, retries, hedges, cpu_us, rows } = query.totals;
  const recoveries = [retries && plural(retries, "retry", "retries"), hedges && plural(hedges, "hedge")];
  return [
    statePill(query),
    html("a.sql", { href: `#/queries/${query.id}` }, query.text.slice(0, 400)),
    query.user,
    html("span.name", { title: query.application }, query.application),
    query.coordinator,
    clock(query.started_unix_us / 1e6),
    html(query.elapsed_us >= 1e6 ? "b" : "span", time(query.elapsed_us)),
    query.waited_for && html("span", { title: whyItWaited(query) }, time(preparation(query).queuedUs)),
    time(cpu_us),
    SOURCES[query.served_by]?.[0],
    count(rows),
    [recoveries.filter(Boolean).map((text) => html("span.tag.warn", text)), instances >= 0 && count(instances)],
    cancelButton(query),
  ];
}
