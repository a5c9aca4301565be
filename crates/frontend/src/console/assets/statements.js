// Queries by application and by statement: which dashboard is slow, whether it waits or runs, and what serves it.

import { watch } from "./api.js";
import { choices, fill, html, table } from "./dom.js";
import { count, distinguished, names, sum, time } from "./format.js";
import { pastStatements, showPast, standIn, STANDS_IN } from "./history.js";
import { absences, chosenRange, lastMinutes, rangePicker } from "./range.js";
import { SOURCES, WAITS } from "./reasons.js";

const COUNTS = [["Runs"], ["Failed"], ["Median"], ["p95"], ["Slowest"], ["Ran"], ["Waited"], ["CPU"], "Served by"];
const ORDERS = { total_us: "Most time", cpu_us: "Most CPU" };

/** Outlasts a look at one query. */
let order = "total_us";

const named = (application) => application || "(no name)";

export function statementsPage(main, signal, item) {
  // After a colon, so that the application without a name can be chosen too.
  const chosen = item ? new URLSearchParams(`name=${item.slice(1)}`).get("name") : null;
  const applications = html("section.card.flush.scroll.queries.short");
  const statements = html("section.card.flush.scroll.queries");
  const [range, note] = [chosenRange(), html("span.muted.end")];
  const everything = chosen !== null && html("a.end", { href: "#/statements" }, "Show all");
  const title = chosen === null ? "Statements" : `Statements of ${named(chosen)}`;
  const reorder = (chosenOrder) => {
    order = chosenOrder;
    dispatchEvent(new Event("range"));
  };
  fill(
    main,
    html("div.heading", html("h1", "Applications"), choices("order", ORDERS, order, reorder), note, rangePicker()),
    !range && absences(signal),
    applications,
    html("div.heading", html("h1", title), everything),
    statements,
  );
  const show = (source) => (reply) => {
    const list = (place, headings, rows) =>
      fill(place, rows.length ? table([...headings, ...COUNTS], rows) : html("p.empty", "No queries in this time."));
    for (const groups of Object.values(reply)) groups.sort((a, b) => b[order] - a[order]);
    const texts = distinguished(reply.statements.map((group) => group.slowest_text));
    list(applications, ["Application", "Users"], reply.applications.map(applicationRow));
    list(statements, ["Applications", "Its slowest run"], reply.statements.map(statementRow(texts)));
    fill(note, source);
  };
  if (range) return showPast(applications, pastStatements(range, chosen, order, signal), signal, show("From the history"));
  const search = new URLSearchParams(chosen === null ? {} : { application: chosen });
  const past = standIn(signal, (until) =>
    showPast(applications, pastStatements(lastMinutes(60), chosen, order, until), until, show(STANDS_IN)),
  );
  watch(`/console/api/statements?${search}`, 2000, signal, (reply) => {
    const texts = [...reply.applications, ...reply.statements].map((group) => group.slowest_text);
    if (!past(texts)) show("The last 15 to 30 minutes")(reply);
  });
}

function applicationRow(group) {
  const [application] = group.applications;
  const link = html("a.name", { title: application, href: `#/statements/:${encodeURIComponent(application)}` }, named(application));
  return [link, html("span.wide", names(group.users)), ...counts(group)];
}

const statementRow = (texts) => (group, at) => [
  html("span.name", { title: names(group.applications.map(named), 20) }, names(group.applications.map(named), 2)),
  html("a.sql", { href: `#/queries/${group.slowest_id}`, title: group.slowest_text }, texts[at]),
  ...counts(group),
];

/** Percentiles are within 5%, and the slowest is exact. */
function counts(group) {
  const largestFirst = (numbers) => Object.entries(numbers).sort((a, b) => b[1] - a[1]);
  const waits = largestFirst(group.waits_us);
  const waitedUs = sum(waits, ([, us]) => us);
  const [label, title] = WAITS[waits[0]?.[0]] ?? [];
  const sources = largestFirst(group.served_by).map(([source, runs]) => `${SOURCES[source]?.[0]} ${count(runs)}`);
  const why = group.why_no_summary && (group.served_by.rows || group.served_by["summary-and-rows"]);
  return [
    count(group.runs),
    group.failed > 0 && html("span.tag.warn", count(group.failed)),
    time(Math.min(group.p50_us, group.slowest_us)),
    html(group.p95_us >= 1e6 ? "b" : "span", time(Math.min(group.p95_us, group.slowest_us))),
    time(group.slowest_us),
    time(Math.max(0, group.total_us - waitedUs)),
    [time(waitedUs), label && html("small", { title }, label)],
    time(group.cpu_us),
    html("div.cause", sources.join(", "), why && html("small", `rows, since ${group.why_no_summary}`)),
  ];
}
