// A box for SQL, and its results.

import { request } from "./api.js";
import { fill, html, table } from "./dom.js";
import { plural, time } from "./format.js";

const ROWS_MAX = 1000;
const NUMERIC = /^(smallint|integer|bigint|real|double|numeric)/;
const EXAMPLE = "SELECT name, zone, state, backlog_ms\nFROM system.workers\nORDER BY backlog_ms DESC";
/** A request that is dropped gets no answer, and a commit that has reached the catalog goes on. */
const GIVEN_UP = "Asked to cancel. A change that was already committing may still take effect: look before you repeat it.";

/** Outlasts a look at another page, as does a statement that is running, but not a change of user. */
let desk = null;
addEventListener("account", () => (desk = null));
addEventListener("storage", (event) => event.key === "account" && (desk = null));

export function sqlPage(main) {
  desk ??= makeDesk();
  fill(main, html("div.heading", html("h1", "SQL")), desk);
  main.querySelector("textarea").focus();
}

function makeDesk() {
  let running = null;
  const results = html("div.results");
  const status = html("span.muted.end", { role: "status" }, "Ctrl + Enter runs the selection, or all");
  const start = html("button.primary", { onclick: () => run() }, "Run");
  // The coordinator cancels a statement whose request has gone.
  const stop = html("button.danger", { hidden: true, onclick: () => running.abort() }, "Cancel");
  const onkeydown = (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && start.click();
  const box = html("textarea", { "aria-label": "SQL", spellcheck: "false", rows: 8, onkeydown }, EXAMPLE);

  async function run() {
    const sql = box.value.slice(box.selectionStart, box.selectionEnd).trim() || box.value;
    running = new AbortController();
    [start.disabled, stop.hidden] = [true, false];
    fill(status, "Running…");
    fill(results);
    const earlier = await ownQueries();
    const began = performance.now();
    try {
      const body = { sql, limit: ROWS_MAX };
      const reply = await request("/v1/sql", {
        method: "POST",
        body,
        signal: running.signal,
        reviver: exact,
      });
      fill(
        results,
        reply.notices.map((notice) => html("p.card", notice)),
        reply.results.map(result),
      );
    } catch (error) {
      const message = running.signal.aborted ? GIVEN_UP : error.message;
      fill(
        results,
        html("p.card.error", { role: "alert" }, error.sqlstate && html("code", error.sqlstate), message),
      );
    }
    const took = fill(html("span"), time((performance.now() - began) * 1000));
    [start.disabled, stop.hidden] = [false, true];
    fill(status, took);
    const query = await findRecord(sql, earlier);
    if (query) took.append(" · ", html("a", { href: `#/queries/${query.id}` }, "See how it ran"));
  }
  return [html("section.card.flush.editor", box, html("div.actions", start, stop, status)), results];
}

/** A bigint does not fit a JavaScript number, so numbers are kept as they were written. */
const exact = (_, value, context) => (typeof value === "number" ? (context?.source ?? String(value)) : value);

/** The user's last query, if it is one of these statements: those that read only the catalog leave no record. */
const ownQueries = () => request("/console/api/queries?mine=true", {}).catch(() => []);

/** An `earlier` query's text may be a part of `sql` too, as that of a view's query is. */
async function findRecord(sql, earlier) {
  const isNew = (query) => earlier.every(({ id }) => id !== query.id);
  return (await ownQueries()).find((query) => isNew(query) && sql.includes(query.text.trim()));
}

function result({ command, count, columns, rows, truncated }) {
  if (command)
    return html("p.card", html("b", command), count != null && ` · ${plural(Number(count), "row")}`);
  if (columns[0]?.name === "QUERY PLAN") return html("section.card", html("pre", rows.join("\n")));
  const heading = ({ name, type }) => {
    const label = html("span", name, html("small", type));
    return NUMERIC.test(type) ? [label] : label;
  };
  const value = (value) => (value === null ? html("i.muted", "null") : String(value));
  const size = truncated
    ? `The first ${plural(rows.length, "row")}: use a driver for more`
    : plural(rows.length, "row");
  return html(
    "section.card.flush.result",
    html(
      "div.scroll",
      table(
        columns.map(heading),
        rows.map((row) => row.map(value)),
      ),
    ),
    html("div.actions.muted", size),
  );
}
