// One query: where its time went, and why its work ran where it did.

import { watch } from "./api.js";
import { describe, link } from "./attempts.js";
import { card, figure, fill, html, table } from "./dom.js";
import { findings } from "./findings.js";
import { bytes, clock, count, plural, sum, time } from "./format.js";
import { graph } from "./graph.js";
import { pastQuery } from "./history.js";
import { cancelButton, isLive, statePill } from "./queries.js";
import { whatServed, whyItWaited } from "./reasons.js";
import { timeline, timelineKeys } from "./timeline.js";

const MISSING =
  "There is no such query here. It may be long past, another user's, or on a coordinator that is away.";

export function queryPage(main, signal, id) {
  let chosen = {};
  const show = (reply) => {
    const fragments = link(reply);
    const longest = fragments.toSorted((a, b) => a.endUs - a.startUs - (b.endUs - b.startUs)).at(-1);
    const fragment = fragments[chosen.fragment] ?? longest;
    const attempt = fragment?.attempts.find(({ id }) => id === chosen.attempt) ?? fragment?.last;
    const select = (fragment, attempt) => {
      chosen = { fragment: fragment.index, attempt: attempt?.id };
      const scrolled = main.querySelector(".graph").parentNode.scrollLeft;
      show(reply);
      main.querySelector(".graph").parentNode.scrollLeft = scrolled;
    };
    fill(
      main,
      summary(reply.query, fragments),
      html(
        "div.split",
        card("Timeline", timelineKeys(), timeline(reply.query, fragments, attempt, select)),
        attempt && card("Instance", `of fragment ${fragment.name}`, html("div.attempt", describe(attempt))),
      ),
      fragment && card("Fragments", null, graph(fragments, fragment, select), operators(fragment)),
      card("Statement", null, html("pre.statement", reply.query.text)),
    );
  };
  let past;
  const showPast = async () => {
    fill(main, html("p.card.empty", MISSING));
    const asked = (past = pastQuery(id, signal).catch(() => undefined));
    const query = await asked;
    if (query && past === asked && !signal.aborted) fill(main, fromHistory(query));
  };
  watch(`/console/api/queries/${encodeURIComponent(id)}`, 500, signal, (reply) => {
    if (reply) {
      past = undefined;
      show(reply);
    } else if (!past) showPast();
    return !reply || isLive(reply.query);
  });
}

/** A costly query is profiled, and so is one under EXPLAIN ANALYZE. Any other has only its outline. */
function operators({ outline, operators }) {
  if (operators.length === 0) return html("pre.outline", outline);
  const row = (line, index) => {
    const [, text, estimated] = line.match(/^(.*?)(?: {2}\(~(\d+) rows\))?$/);
    const named = [html("code", text), estimated ? count(Number(estimated)) : ""];
    const stats = operators[index];
    if (!stats?.starts) return [...named, "never ran"];
    const sizes = [stats.memory_bytes, stats.read_bytes, stats.spilled_bytes];
    return [...named, count(stats.rows), time(stats.cpu_us), ...sizes.map((size) => (size ? bytes(size) : ""))];
  };
  const headings = ["Operator", ["Estimated rows"], ["Rows"], ["CPU"], ["Memory"], ["Read"], ["Spilled"]];
  return html("div.operators", table(headings, outline.split("\n").map(row)));
}

function heading(query) {
  const origin = [query.application, `${query.user} on ${query.coordinator}`, clock(query.started_unix_us / 1e6)];
  if (query.version !== null) origin.push(`data version ${count(query.version)}`);
  return html(
    "div.heading",
    html("h1", "Query", html("code", query.id)),
    statePill(query),
    cancelButton(query),
    html("span.muted.end", origin.filter(Boolean).join(" · ")),
  );
}

const finding = ({ title, detail, tone }) => html(`li.${tone}`, html("b", title), " ", detail);

function fromHistory(query) {
  const { cpu_us, rows, retries } = query.totals;
  const figures = html(
    "div.figures",
    figure("Time", time(query.elapsed_us)),
    figure("Waited", time(query.queued_us)),
    cpu_us !== null && figure("CPU on workers", time(cpu_us)),
    figure("Rows", count(rows)),
    figure("Retries", count(retries)),
  );
  const { Failed: failure } = query.state;
  const found = [
    failure && !failure.code && { title: "It failed:", detail: failure.message, tone: "bad" },
    query.waited_for && { title: `It was queued for ${time(query.queued_us)}.`, detail: whyItWaited(query), tone: "warn" },
    whatServed(query),
    query.tables && { title: "It read", detail: query.tables, tone: "plain" },
  ];
  const list = html("ul.findings", found.filter(Boolean).map(finding));
  return [
    heading(query),
    card("From the history", "It keeps neither the timeline nor the constants", figures, list),
    query.plan && card("Plan", null, html("pre.outline", query.plan)),
    card("Statement", null, html("pre.statement", query.text)),
  ];
}

function summary(query, fragments) {
  const { cpu_us, rows, instances, retries, hedges } = query.totals;
  const attempts = fragments.flatMap((fragment) => fragment.attempts);
  const workers = new Set(attempts.map((attempt) => attempt.worker)).size;
  const scanned = sum(
    fragments.flatMap((fragment) => fragment.done),
    (attempt) => attempt.usage.scanned_rows,
  );
  const ending = query.state.Failed?.code === "Cancelled" ? "It was stopped:" : "It failed:";
  return [
    heading(query),
    html(
      "section.card",
      html(
        "div.figures",
        figure("Time", time(query.elapsed_us)),
        figure("CPU on workers", time(cpu_us)),
        figure("Rows", count(rows), `of ${count(scanned)} scanned`),
        figure("Instances", count(instances), `on ${plural(workers, "worker")}`),
        figure("Hedges", count(hedges), null, hedges ? "warn" : "plain"),
        figure("Retries", count(retries), null, retries ? "warn" : "plain"),
      ),
      html(
        "ul.findings",
        query.state.Failed &&
          finding({ title: ending, detail: query.state.Failed.message, tone: "bad" }),
        [...findings(query, fragments), whatServed(query)].filter(Boolean).map(finding),
      ),
    ),
  ];
}
