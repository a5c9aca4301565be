// Attempts against time. A few have a row each. Hundreds become a band of hairlines in the order in which
// they ended, and only those that tell the story, the replaced and the last, keep rows of their own.

import { describe, outcome } from "./attempts.js";
import { html, key, percent, svg } from "./dom.js";
import { preparation } from "./findings.js";
import { plural, roundUp, time } from "./format.js";

const ROWS_MAX = 12;
const REPLACEMENT_ROWS_MAX = 4;
const REPLACED_ROWS_MAX = 3;
const LAST_ROWS = 2;
const BAND_PX_MAX = 80;

export const timelineKeys = () =>
  html(
    "span.keys",
    key("cpu", "CPU"),
    key("first.idle", "waiting"),
    key("hedge", "hedge"),
    key("retry", "retry"),
    key("aborted", "stopped"),
    key("failed", "failed"),
  );

/** `select` takes a fragment, and perhaps one of its attempts. */
export function timeline(query, fragments, selected, select) {
  const scale = { totalUs: Math.max(1, query.elapsed_us), selected, select };
  const stepUs = roundUp(scale.totalUs / 7, [1, 2, 5]);
  const ticks = Array.from(
    { length: Math.floor((scale.totalUs * 0.97) / stepUs) + 1 },
    (_, index) => index * stepUs,
  );
  const tick = (us) => html("span", { style: { left: percent(us / scale.totalUs) } }, time(us));
  const { plannedUs, queuedUs } = preparation(query);
  const phase = (name, fromUs, us) => row("div", name, bar("phase", fromUs, us, scale), time(us));
  const ran = fragments.filter((fragment) => fragment.attempts.length > 0);
  const endUs = Math.max(plannedUs + queuedUs, ...ran.map((fragment) => fragment.endUs));
  const startingUs = (query.attempts[0]?.started_us ?? 0) - plannedUs - queuedUs;
  const isOver = !query.attempts.some((attempt) => attempt.state === "Running");
  return html(
    "div.timeline",
    { style: { "--step": percent(stepUs / scale.totalUs) } },
    row("div.axis", "", ticks.map(tick), ""),
    phase("Planning", 0, plannedUs),
    queuedUs > scale.totalUs / 200 && phase("Queued", plannedUs, queuedUs),
    startingUs > scale.totalUs / 200 && phase("Starting", plannedUs + queuedUs, startingUs),
    ran.sort((a, b) => a.startUs - b.startUs).map((fragment) => section(fragment, scale)),
    fragments.length > 0 && isOver && phase("Result", endUs, query.elapsed_us - endUs),
  );
}

const row = (selector, label, track, note, attributes = {}) =>
  html(
    `${selector}.lane`,
    attributes,
    html("span.label", label),
    html("span.track", track),
    html("span.note", note),
  );

function bar(kind, fromUs, us, { totalUs }, ...inside) {
  return html(
    `i.bar.${kind}`,
    { style: { left: percent(fromUs / totalUs), width: percent(us / totalUs) } },
    inside,
  );
}

function section(fragment, scale) {
  const { name, placement, relays, firsts } = fragment;
  const onclick = () => scale.select(fragment);
  return html(
    "section",
    html("h3", { onclick }, `Fragment ${name}`, html("small", placement)),
    relays.length > 0 && band(relays, "relay", 0, scale),
    lanes(firsts, scale),
  );
}

function lanes(firsts, scale) {
  if (firsts.length <= ROWS_MAX) return byEnd(firsts).map((first) => lane(first, 0, scale));
  const replaced = firsts.filter((attempt) => attempt.replacements.length > 0 || attempt.state === "Failed");
  const last = byEnd(firsts.filter((attempt) => !replaced.includes(attempt))).slice(-LAST_ROWS);
  const told = [...last, ...byEnd(replaced).slice(-REPLACED_ROWS_MAX)];
  const rest = firsts.filter((attempt) => !told.includes(attempt));
  return [band(rest, "instance", 0, scale), told.map((attempt) => lane(attempt, 0, scale))];
}

const byEnd = (attempts) => attempts.toSorted((a, b) => a.endUs - b.endUs);
const withReplacements = (attempts) =>
  attempts.flatMap((attempt) => [attempt, ...withReplacements(attempt.replacements)]);
const cpuPart = (attempt) => Math.min(1, attempt.usage.cpu_us / Math.max(1, attempt.tookUs));
const indent = (depth) => ({ "--depth": Math.min(depth, 3) });

function kind({ state, cause }) {
  return (
    { Failed: "failed", Aborted: "aborted" }[state] ??
    { First: "first.idle", Hedge: "hedge", Retry: "retry" }[cause]
  );
}

function lane(attempt, depth, scale) {
  const { worker, replacements, started_us, tookUs } = attempt;
  const label = [depth > 0 && "↳ ", worker.name];
  const cpu = html("i.cpu", { style: { width: percent(cpuPart(attempt)) } });
  const reason = { Lost: "lost", Suspected: "suspected", Straggler: "straggler" }[replacements[0]?.replaceReason];
  const word = reason ?? (attempt.state === "Done" ? null : outcome(attempt));
  const own = row(
    "button",
    label,
    bar(kind(attempt), started_us, tookUs, scale, cpu),
    [word && html(reason || attempt.state === "Failed" ? "em.warn" : "em.plain", word), time(tookUs)],
    {
      style: indent(depth),
      "aria-pressed": String(attempt === scale.selected),
      onclick: () => scale.select(attempt.fragment, attempt),
      tip: () => describe(attempt),
    },
  );
  if (replacements.length <= REPLACEMENT_ROWS_MAX)
    return [own, replacements.map((other) => lane(other, depth + 1, scale))];
  return [own, band(replacements, "replacement", depth + 1, scale)];
}

function band(members, noun, depth, { totalUs, select }) {
  const attempts = withReplacements(byEnd(members));
  const hairline = (attempt, y) => {
    const at = { x: (attempt.started_us / totalUs) * 1000, y, height: 1 };
    const width = Math.max(1, (attempt.tookUs / totalUs) * 1000);
    return [
      svg(`rect.${kind(attempt)}`, { ...at, width }),
      svg("rect.cpu", { ...at, width: width * cpuPart(attempt) }),
    ];
  };
  const under = (event, element) => {
    const { top, height } = element.getBoundingClientRect();
    return attempts[
      Math.min(
        attempts.length - 1,
        Math.max(0, Math.floor(((event.clientY - top) / height) * attempts.length)),
      )
    ];
  };
  const picture = svg(
    "svg",
    {
      viewBox: `0 0 1000 ${attempts.length}`,
      preserveAspectRatio: "none",
      height: Math.min(BAND_PX_MAX, 16 + attempts.length * 2),
      tip: (event, element) => describe(under(event, element)),
      onclick: (event) => select(members[0].fragment, under(event, picture)),
    },
    attempts.map(hairline),
  );
  const longestUs = Math.max(...members.map((attempt) => attempt.tookUs));
  const label = [depth > 0 && "↳ ", plural(members.length, noun)];
  return row("div.band", label, picture, `≤ ${time(longestUs)}`, { style: indent(depth) });
}
