// Queries that no coordinator remembers, from `system.query_history`.

import { request } from "./api.js";

const SQL = `SELECT id, user_name, coordinator, shape, sqlstate, extract(epoch FROM started_at)::float8,
  elapsed_ms, cpu_ms, rows, retries FROM system.query_history WHERE id = $1`;

/** In the form of a coordinator's record, without its attempts. Undefined if the history lacks it too. */
export async function pastQuery(wanted, signal) {
  const body = { sql: SQL, parameters: [wanted] };
  const [found] = (await request("/v1/sql", { method: "POST", body, signal })).results[0].rows;
  if (!found) return undefined;
  const [id, user, coordinator, text, sqlstate, startedS, elapsedMs, cpuMs, rows, retries] = found;
  return {
    id,
    user,
    coordinator,
    text,
    state: sqlstate ? { Failed: { message: `SQLSTATE ${sqlstate}` } } : "Finished",
    started_unix_us: startedS * 1e6,
    elapsed_us: elapsedMs * 1e3,
    version: null,
    totals: { cpu_us: cpuMs === null ? null : cpuMs * 1e3, rows, retries },
  };
}
