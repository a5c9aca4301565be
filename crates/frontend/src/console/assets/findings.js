// Where a query's time went, in sentences: the costliest first.

import { whyReplaced, workerNames } from "./attempts.js";
import { count, plural, sum, time } from "./format.js";
import { whyItWaited } from "./reasons.js";

/** What took a smaller part of the query's time is not worth a sentence. */
const NOTABLE_PART = 0.15;
const FINDINGS_MAX = 4;

export function findings(query, fragments) {
  const ran = fragments.filter((fragment) => fragment.attempts.length > 0);
  const { plannedUs, queuedUs } = preparation(query);
  const admittedUs = plannedUs + queuedUs;
  const isPinned = fragments.length > 0;
  const startUs = query.attempts[0]?.started_us ?? (isPinned ? admittedUs : query.elapsed_us);
  const endUs = Math.max(admittedUs, ...ran.map((fragment) => fragment.endUs));
  const phase = (us, title, detail) => ({ us, title: `${title} ${time(us)}.`, detail, tone: "first" });
  const phases = [
    phase(plannedUs, "Planning took", ""),
    {
      ...phase(queuedUs, "It was queued for", whyItWaited(query)),
      tone: "warn",
    },
    phase(startUs - admittedUs, "Getting started took", "It read the newest version from the catalog."),
    isPinned &&
      phase(
        query.elapsed_us - endUs,
        "The result took",
        "It was merged on the coordinator and read by the client.",
      ),
    ...ran.map(slowest),
    ...ran.map(slowestRelay),
  ];
  const notable = phases.filter((phase) => phase && phase.us >= query.elapsed_us * NOTABLE_PART);
  const all = [...recoveries(ran.flatMap((fragment) => fragment.attempts)), ...notable];
  return all.sort((a, b) => b.us - a.us).slice(0, FINDINGS_MAX);
}

/** A record gives these times only once they are over. */
export function preparation({ planned_us, queued_us, elapsed_us, state }) {
  const queuedUs = state === "Queued" ? elapsed_us - planned_us : queued_us;
  return { plannedUs: planned_us || Math.max(0, elapsed_us - queuedUs), queuedUs };
}

/** One for each reason for a replacement, told by its worst case. */
function recoveries(all) {
  const troubled = all.filter((attempt) => attempt.replacements.length > 0);
  const kinds = Map.groupBy(troubled, (attempt) => attempt.replacements[0].replaceReason);
  return [...kinds.values()].map((attempts) => {
    const lostUs = (attempt) => attempt.replacements[0].started_us - attempt.started_us;
    const worst = attempts.reduce((a, b) => (lostUs(b) > lostUs(a) ? b : a));
    const { replacements } = worst;
    const verb = replacements[0].cause === "Hedge" ? "hedged" : "retried";
    const others = attempts.length > 1 ? ` In all, ${count(attempts.length)} instances were ${verb}.` : "";
    const ending = worst.state === "Done" && verb === "hedged" ? ", but the original finished first" : "";
    return {
      us: lostUs(worst),
      title: `${whyReplaced(worst)} in fragment ${worst.fragment.name}.`,
      detail: `After ${time(lostUs(worst))} its assignment was ${verb} on ${workerNames(replacements)}${ending}.${others}`,
      tone: "warn",
    };
  });
}

/** A fragment ends with its last instance, so that one's time is the one to explain. */
function slowest({ name, attempts, done, stopped, last, medianUs }) {
  const running = attempts.filter((attempt) => attempt.state === "Running");
  if (running.length > 0) {
    const title = `Fragment ${name} has run for ${time(running[0].tookUs)}.`;
    return { us: running[0].tookUs, title, detail: `It waits for ${workerNames(running)}.`, tone: "first" };
  }
  if (done.length === 0 || stopped.length > 0) {
    return {
      us: last.tookUs,
      title: `Fragment ${name} was stopped after ${time(last.tookUs)}.`,
      detail: stopped.length > 0 && `It was waiting for ${workerNames(stopped)}.`,
      tone: "first",
    };
  }
  const median = done.length > 2 ? `; the median was ${time(medianUs)}` : "";
  return {
    us: last.tookUs,
    title: `Fragment ${name} waited ${time(last.tookUs)} for ${last.worker.name}${median}.`,
    detail: reason(last, done),
    tone: "first",
  };
}

function slowestRelay({ name, relays }) {
  const slowest = relays.toSorted((a, b) => a.tookUs - b.tookUs).at(-1);
  if (!slowest) return null;
  const title = `The input of fragment ${name} spent ${time(slowest.tookUs)} in relays.`;
  return { us: slowest.tookUs, title, detail: `The slowest was on ${slowest.worker.name}.`, tone: "first" };
}

function reason({ usage, tookUs, backlog_us }, done) {
  const meanRows = sum(done, (attempt) => attempt.usage.scanned_rows) / done.length;
  if (usage.cpu_us >= tookUs / 2) {
    const skew = usage.scanned_rows > 2 * meanRows ? `, against a mean of ${count(meanRows)}` : "";
    const scanned = usage.scanned_rows > 0 ? ` and scanned ${plural(usage.scanned_rows, "row")}${skew}` : "";
    return `It was computing: it used ${time(usage.cpu_us)} of CPU${scanned}.`;
  }
  const [cpu, outsideUs] = [`It needed only ${time(usage.cpu_us)} of CPU`, tookUs - usage.wall_us];
  if (outsideUs > usage.wall_us - usage.cpu_us) {
    return `${cpu}. ${time(outsideUs)} passed before the worker began or after it ended: on the network, or waiting to be read.`;
  }
  const behind =
    backlog_us > tookUs * NOTABLE_PART
      ? `, on a worker with ${time(backlog_us)} of other work in flight`
      : "";
  return `${cpu}, and spent the rest waiting for a core or for its input${behind}.`;
}
