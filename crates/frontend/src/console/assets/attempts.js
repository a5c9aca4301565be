// A query's attempts, linked to their workers and to each other, and each one in words.

import { facts, html } from "./dom.js";
import { bytes, count, names, plural, sum, time } from "./format.js";

/** Gives the query's fragments, each with its attempts. One that has not ended is drawn up to now. */
export function link({ query, workers }) {
  const attempts = query.attempts.map((attempt, id) => {
    const endUs = attempt.ended_us ?? query.elapsed_us;
    const worker = workers[attempt.worker] ?? { name: "a new worker", zone: "unknown" };
    return { ...attempt, id, worker, endUs, tookUs: endUs - attempt.started_us, replacements: [] };
  });
  for (const attempt of attempts.filter((attempt) => attempt.replaces)) {
    [attempt.original, attempt.replaceReason] = [attempts[attempt.replaces[0]], attempt.replaces[1]];
    attempt.original.replacements.push(attempt);
  }
  const byFragment = Map.groupBy(attempts, (attempt) => attempt.fragment);
  return query.fragments.map((fragment, index) =>
    measure({ ...fragment, index }, byFragment.get(index) ?? []),
  );
}

function measure(fragment, attempts) {
  const done = attempts.filter((attempt) => attempt.state === "Done" && !attempt.is_relay);
  const startUs = attempts[0]?.started_us ?? 0;
  const endUs = attempts.reduce((latest, attempt) => Math.max(latest, attempt.endUs), startUs);
  // Those that the query's end stopped, and not a rival that finished first.
  const isUndone = (it) => it.state !== "Done" && (!it.replacements.length || it.replacements.every(isUndone));
  const stopped = attempts.filter((it) => outcome(it) === "stopped" && isUndone(it) && !it.is_relay);
  const last = [stopped, done, attempts].find((some) => some.length)?.toSorted((a, b) => a.endUs - b.endUs).at(-1);
  const medianUs = done.map((attempt) => attempt.tookUs).sort((a, b) => a - b)[(done.length - 1) >> 1] ?? 0;
  const firsts = attempts.filter((attempt) => !attempt.original && !attempt.is_relay);
  const relays = attempts.filter((attempt) => !attempt.original && attempt.is_relay);
  const rows = sum(done, (attempt) => attempt.rows);
  for (const attempt of attempts) attempt.fragment = fragment;
  return Object.assign(fragment, { attempts, firsts, relays, done, stopped, last, startUs, endUs, medianUs, rows });
}

export const workerNames = (attempts) => names([...new Set(attempts.map((attempt) => attempt.worker.name))]);

/** What was wrong with an attempt that others replaced. */
export function whyReplaced({ worker, replacements, state }) {
  return {
    Lost: state === "Failed" ? `${worker.name} failed` : `${worker.name}'s work was lost`,
    Suspected: `${worker.name} stopped answering`,
    Straggler: `${worker.name} fell behind the others`,
    Forced: `berth.hedging is set to hedge ${worker.name}`,
  }[replacements[0].replaceReason];
}

export function outcome({ state, replacements, cause, original }) {
  if (state === "Aborted" && (cause === "Hedge" || replacements.some((other) => other.state === "Done"))) {
    return "superseded";
  }
  if (state === "Done" && cause === "Hedge")
    return original.state === "Done" ? "done, but not needed" : "finished first";
  return { Running: "running", Done: "done", Failed: "failed", Aborted: "stopped" }[state];
}

function why(attempt) {
  const { worker, original, fragment, backlog_us } = attempt;
  const chosen = `${worker.name} had ${backlog_us ? time(backlog_us) : "nothing"} in flight when it was chosen.`;
  if (original) {
    const verb = attempt.cause === "Hedge" ? "hedged" : "retried";
    return `${whyReplaced(original)}, so its assignment was ${verb} on ${plural(original.replacements.length, "worker")}. ${chosen}`;
  }
  if (attempt.is_relay) return `It relays this fragment's input, so that fewer streams are needed. ${chosen}`;
  const mean = sum(fragment.firsts, (other) => other.backlog_us) / fragment.firsts.length;
  const others = fragment.firsts.length > 1 ? ` The mean of this fragment's workers was ${time(mean)}.` : "";
  return `${fragment.placement}. ${chosen}${others}`;
}

export function describe(attempt) {
  const { worker, partitions, skew_splits, usage } = attempt;
  const measured = usage.wall_us > 0 && [
    ["On the CPU", time(usage.cpu_us)],
    ["Waiting on the worker", time(Math.max(0, usage.wall_us - usage.cpu_us))],
    ["On the way", time(Math.max(0, attempt.tookUs - usage.wall_us))],
    ["Rows scanned", count(usage.scanned_rows)],
    ["Rows out", count(attempt.rows)],
    ["Bytes out", bytes(attempt.bytes)],
  ];
  return [
    html("b", `${worker.name} · ${worker.zone} · ${outcome(attempt)}`),
    html("p.why", why(attempt)),
    facts([
      partitions > 0 && ["Partitions", count(partitions)],
      skew_splits > 0 && ["Skew splits", count(skew_splits)],
      ["Estimated CPU", time(attempt.cost_us)],
      ["Started at", time(attempt.started_us)],
      ["Took", time(attempt.tookUs)],
      ...(measured || []),
    ]),
  ];
}
