// What `system.query_history` has, in the forms in which a coordinator gives the present.

import { request } from "./api.js";
import { fill, html } from "./dom.js";
import { SOURCES, WAITS } from "./reasons.js";

/** How the console's own reads begin. */
const MARK = "SELECT /* console */ ";
const HISTORY = "FROM system.query_history";
/** Without the reads of the history itself, which would otherwise fill a quiet range. */
const IN_RANGE = `${HISTORY} WHERE started_at >= $1::timestamptz AND started_at < $2::timestamptz
  AND tables IS DISTINCT FROM 'system.query_history'`;
const RECORD = "SELECT *, extract(epoch FROM started_at)::float8 AS started_s";
const KINDS = {
  any: "true",
  running: "false",
  slow: "elapsed_ms >= 1000",
  recovered: "retries > 0",
  failed: "sqlstate IS NOT NULL",
};
const PERCENTILES = `percentile_cont(0.5) WITHIN GROUP (ORDER BY elapsed_ms) * 1e3 AS p50_us,
  percentile_cont(0.95) WITHIN GROUP (ORDER BY elapsed_ms) * 1e3 AS p95_us`;
const POINTS = 180;
const LISTED_MAX = 100;

export const STANDS_IN = "Nothing has run lately, so this is the last hour of the history";

/**
 * For a page whose coordinators remember nothing, as after a restart. The function that it gives takes the texts that
 * they have, and says whether the history stands in for them. `begin` then shows that, until its signal aborts.
 */
export function standIn(signal, begin) {
  let showing;
  return (texts) => {
    if (texts.some((sql) => !sql.startsWith(MARK))) {
      showing?.abort();
      showing = undefined;
    } else if (!showing) {
      showing = new AbortController();
      begin(AbortSignal.any([signal, showing.signal]));
    }
    return showing !== undefined;
  };
}

async function select(sql, parameters, signal) {
  const body = { sql: sql.replace("SELECT ", MARK), parameters };
  const [{ columns, rows }] = (await request("/v1/sql", { method: "POST", body, signal })).results;
  return rows.map((row) => Object.fromEntries(columns.map(({ name }, at) => [name, row[at]])));
}

const ends = ({ fromMs, toMs }) => [fromMs, toMs].map((ms) => new Date(ms).toISOString());

/** Has `place` say that it is loading, or why it could not, until `show` takes over. */
export async function showPast(place, asked, signal, show) {
  fill(place, html("p.empty", "Reading the history…"));
  try {
    const found = await asked;
    if (!signal.aborted) show(found);
  } catch ({ sqlstate, message }) {
    const why = sqlstate === "42703" ? "it gets the columns for this soon after FINISH UPGRADE" : message;
    if (!signal.aborted) fill(place, html("p.empty.error", { role: "alert" }, `The history cannot be read: ${why}`));
  }
}

/** Undefined if the history lacks it too. */
export async function pastQuery(id, signal) {
  return (await select(`${RECORD} ${HISTORY} WHERE id = $1`, [id], signal)).map(asRecord)[0];
}

export async function pastQueries(range, { kind, containing }, signal) {
  const sql = `${RECORD} ${IN_RANGE} AND ${KINDS[kind]}
    AND (strpos(lower(shape), $3) > 0 OR $3 IN (lower(user_name), lower(application_name)))
    ORDER BY started_at DESC LIMIT ${LISTED_MAX}`;
  return (await select(sql, [...ends(range), containing.toLowerCase()], signal)).map(asRecord);
}

/** Without its attempts. */
function asRecord(row) {
  const code = row.sqlstate === "57014" ? "Cancelled" : null;
  return {
    ...row,
    user: row.user_name,
    application: row.application_name,
    text: row.shape,
    state: row.sqlstate ? { Failed: { code, message: `SQLSTATE ${row.sqlstate}` } } : "Finished",
    started_unix_us: row.started_s * 1e6,
    elapsed_us: row.elapsed_ms * 1e3,
    queued_us: row.queued_ms * 1e3,
    version: null,
    totals: { cpu_us: row.cpu_ms === null ? null : row.cpu_ms * 1e3, rows: row.rows, retries: row.retries },
  };
}

/** The applications, and the statements of one of them or of all. Those with most of `order` come first. */
export async function pastStatements(range, application, order, signal) {
  const each = (kinds, column, measure) =>
    Object.keys(kinds).map((kind) => `${measure} FILTER (WHERE ${column} = '${kind}') AS "${kind}"`);
  const pick = (row, kinds) => Object.fromEntries(Object.keys(kinds).flatMap((it) => (row[it] ? [[it, row[it]]] : [])));
  const groups = async (key, chosen) => {
    const sql = `SELECT string_agg(DISTINCT application_name, chr(10)) AS applications,
      string_agg(DISTINCT user_name, chr(10)) AS users,
      count(*) AS runs, count(sqlstate) AS failed, sum(elapsed_ms) * 1e3 AS total_us, sum(cpu_ms) * 1e3 AS cpu_us,
      ${PERCENTILES}, max(elapsed_ms) * 1e3 AS slowest_us, max_by(id, elapsed_ms) AS slowest_id,
      min(shape) AS slowest_text, mode() WITHIN GROUP (ORDER BY why_no_summary) AS why_no_summary,
      ${[...each(WAITS, "waited_for", "sum(queued_ms * 1e3)"), ...each(SOURCES, "served_by", "count(*)")]}
      ${IN_RANGE} ${chosen.length ? "AND application_name = $3" : ""}
      GROUP BY ${key} ORDER BY ${order} DESC NULLS LAST LIMIT ${LISTED_MAX}`;
    const rows = await select(sql, [...ends(range), ...chosen], signal);
    return rows.map((row) => ({
      ...row,
      applications: row.applications.split("\n"),
      users: row.users.split("\n"),
      waits_us: pick(row, WAITS),
      served_by: pick(row, SOURCES),
    }));
  };
  const [applications, statements] = await Promise.all([
    groups("application_name", []),
    groups("shape", application === null ? [] : [application]),
  ]);
  return { applications, statements };
}

/** Each point has the rates and means of the queries that began in its `stepS` seconds. */
export async function pastTraffic(range, signal) {
  const [startS, endS] = [range.fromMs / 1e3, range.toMs / 1e3];
  const stepS = Math.ceil((endS - startS) / POINTS);
  const sql = `SELECT floor(extract(epoch FROM started_at)::float8 / ${stepS}) * ${stepS} AS unix_s,
    count(*)::float8 / ${stepS} AS ended, count(sqlstate)::float8 / ${stepS} AS failed, ${PERCENTILES},
    sum(queued_ms) / ${stepS * 1e3} AS waiting, sum(elapsed_ms - queued_ms) / ${stepS * 1e3} AS running
    ${IN_RANGE} GROUP BY 1 ORDER BY 1`;
  const points = await select(sql, ends(range), signal);
  return { points, span: { startS: Math.floor(startS / stepS) * stepS, endS, stepS } };
}
