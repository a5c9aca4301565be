// The last half hour's queries, by application and by statement: which dashboard is slow.

import { watch } from "./api.js";
import { fill, html, table } from "./dom.js";
import { count, names, time } from "./format.js";

const COUNTS = [["Runs"], ["Failed"], ["Median"], ["p95"], ["Slowest"], ["In all"], ["CPU"]];

const named = (application) => application || "(no name)";

export function statementsPage(main, signal, item) {
  // After a colon, so that the application without a name can be chosen too.
  const chosen = item ? new URLSearchParams(`name=${item.slice(1)}`).get("name") : null;
  const [applications, statements] = [0, 1].map(() => html("section.card.flush.scroll.queries"));
  const note = html("span.muted.end", "The last 15 to 30 minutes, with most time in all first");
  const everything = chosen !== null && html("a.end", { href: "#/statements" }, "Show all");
  const title = chosen === null ? "Statements" : `Statements of ${named(chosen)}`;
  fill(
    main,
    html("div.heading", html("h1", "Applications"), note),
    applications,
    html("div.heading", html("h1", title), everything),
    statements,
  );
  const show = (list, headings, rows) =>
    fill(list, rows.length ? table([...headings, ...COUNTS], rows) : html("p.empty", "No queries lately."));
  const search = new URLSearchParams(chosen === null ? {} : { application: chosen });
  watch(`/console/api/statements?${search}`, 2000, signal, (reply) => {
    show(applications, ["Application", "Users"], reply.applications.map(applicationRow));
    show(statements, ["Applications", "Its slowest run"], reply.statements.map(statementRow));
  });
}

function applicationRow(group) {
  const [application] = group.applications;
  const link = html("a", { href: `#/statements/:${encodeURIComponent(application)}` }, named(application));
  return [link, names(group.users), ...counts(group)];
}

function statementRow(group) {
  const link = html("a.sql", { href: `#/queries/${group.slowest_id}` }, group.slowest_text.slice(0, 400));
  return [names(group.applications.map(named), 2), link, ...counts(group)];
}

/** Percentiles are within 5%, and the slowest is exact. */
const counts = (group) => [
  count(group.runs),
  group.failed > 0 && html("span.tag.warn", count(group.failed)),
  time(Math.min(group.p50_us, group.slowest_us)),
  html(group.p95_us >= 1e6 ? "b" : "span", time(Math.min(group.p95_us, group.slowest_us))),
  time(group.slowest_us),
  time(group.total_us),
  time(group.cpu_us),
];
