// Running and recent queries, of all coordinators.

import { account, cancel, watch } from "./api.js";
import { fill, html, table } from "./dom.js";
import { clock, count, plural, time } from "./format.js";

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
  "Coordinator",
  "Started",
  ["Time"],
  ["CPU"],
  ["Rows"],
  ["Instances"],
  "",
];

const NONE = "No such queries lately. Those from before a coordinator's start are in system.query_history.";

/** As many as a coordinator sends. */
const LISTED_MAX = 100;

/** Outlasts a look at one query. */
const search = { kind: "any", containing: "" };

export const isLive = (query) => ["Planning", "Queued", "Running"].includes(query.state);

export function statePill({ state }) {
  if (state.Failed?.code === "Cancelled") return html("span.pill.plain", "Cancelled");
  if (state.Failed) return html("span.pill.bad", { title: state.Failed.message }, "Failed");
  return html(`span.pill.${{ Finished: "good", Queued: "warn", "Left the list": "plain" }[state] ?? "first"}`, state);
}

export function cancelButton(query) {
  const onclick = async ({ target }) => {
    target.disabled = true;
    const outcome = cancel(query.id).then((wasRunning) => (wasRunning ? "Cancelled" : "Had ended"));
    fill(target, await outcome.catch(() => "No answer"));
  };
  return isLive(query) && html("button.danger", { id: `cancel-${query.id}`, onclick }, "Cancel");
}

export function queriesPage(main, signal) {
  const list = html("section.card.flush.scroll.queries");
  const status = html("span.muted.end");
  let searching = new AbortController();
  const find = (change) => {
    searching.abort();
    searching = new AbortController();
    const path = `/console/api/queries?${new URLSearchParams(Object.assign(search, change))}`;
    let shown = null;
    watch(path, 1000, AbortSignal.any([signal, searching.signal]), (queries) => {
      // Rows that move cannot be clicked. One that was live and is no longer found may have ended in any way.
      const isHeld = shown?.length > 0 && list.matches(":hover");
      const gone = (old) => (isLive(old) ? { ...old, state: "Left the list" } : old);
      const now = (old) => queries.find((query) => query.id === old.id) ?? gone(old);
      shown = isHeld ? shown.map(now) : queries;
      const live = queries.length < LISTED_MAX ? "Live, newest first" : `Only the newest ${LISTED_MAX}`;
      fill(status, isHeld ? "Held still under the pointer" : live);
      fill(list, shown.length ? table(HEADINGS, shown.map(row)) : html("p.empty", NONE));
    });
  };
  const choice = ([kind, label]) => {
    const radio = {
      type: "radio",
      name: "kind",
      checked: kind === search.kind,
      onchange: () => find({ kind }),
    };
    return html("label", html("input", radio), label);
  };
  const filter = html("input", {
    type: "search",
    placeholder: "Filter by SQL or user",
    "aria-label": "Filter by SQL or user",
    value: search.containing,
    oninput: () => find({ containing: filter.value }),
  });
  const title = html("h1", account().is_admin ? "Queries" : "Your queries");
  fill(
    main,
    html("div.heading", title, html("div.choices", Object.entries(KINDS).map(choice)), filter, status),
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
    query.coordinator,
    clock(query.started_unix_us / 1e6),
    html(query.elapsed_us >= 1e6 ? "b" : "span", time(query.elapsed_us)),
    time(cpu_us),
    count(rows),
    [recoveries.filter(Boolean).map((text) => html("span.tag.warn", text)), count(instances)],
    cancelButton(query),
  ];
}
