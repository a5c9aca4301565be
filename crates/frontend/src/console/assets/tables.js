// Tables, with their sizes, partitions and skew.

import { watch } from "./api.js";
import { fill, html, percent, table } from "./dom.js";
import { bytes, count, plural } from "./format.js";

const HEADINGS = ["Table", "Owner", ["Rows"], ["Size"], ["Deleted"], "Buckets", "Partitions", ["Skew"], "Buckets by size"];
/** A bucket this many times the mean holds its table's queries up. */
const SKEWED = 3;
/** A smaller one holds nothing up. */
const SKEWED_BYTES_MIN = 16 << 20;

export function tablesPage(main, signal) {
  const list = html("section.card.flush.scroll.tables");
  const note = html("span.muted.end", "Sizes are of one copy of the live rows, as it is in memory");
  fill(main, html("div.heading", html("h1", "Tables"), note), list);
  watch("/console/api/tables", 5000, signal, (tables) => {
    tables.sort((a, b) => b.bytes - a.bytes);
    fill(list, tables.length ? table(HEADINGS, tables.map(row)) : html("p.empty", "No tables yet."));
  });
}

function row(each) {
  const [largest] = each.bucket_bytes;
  const skew = (largest * each.buckets) / each.bytes;
  const hasSkew = each.buckets > 1 && each.bytes > 0;
  const title = `The largest bucket has ${bytes(largest)}, which is so many times the mean`;
  const isSkewed = skew >= SKEWED && largest >= SKEWED_BYTES_MIN;
  const bar = (size) => html("i", { style: { height: percent(size / largest) } });
  return [
    html("b", each.name),
    each.owner ?? html("span.muted", "admins"),
    each.rows === null ? "–" : rows(each),
    each.bytes === null ? "–" : bytes(each.bytes),
    each.deleted_bytes > 0 && html("span.muted", { title: "Until their buckets are next sealed" }, bytes(each.deleted_bytes)),
    buckets(each),
    each.partitions && partitions(each.partitions),
    hasSkew && [
      html(isSkewed ? "span.tag.warn" : "span", { title }, `${skew.toFixed(1)}×`),
      html("span.muted", ` in bucket ${each.largest_bucket}`),
    ],
    hasSkew && html("div.sizes", each.bucket_bytes.map(bar)),
  ];
}

function rows({ rows, uncounted_buckets }) {
  if (uncounted_buckets === 0) return count(rows);
  const title = `No replica answers for ${plural(uncounted_buckets, "bucket")}, whose deleted rows are counted too`;
  return html("span.tag.warn", { title }, `at most ${count(rows)}`);
}

function buckets({ buckets, bucket_by, replicas, colocate_with }) {
  if (bucket_by.length === 0) return "replicated";
  const rest = ` by ${bucket_by.join(", ")}${colocate_with ? `, with ${colocate_with}` : ""}`;
  return [`${count(buckets)} × ${replicas}`, html("span.muted", rest)];
}

function partitions({ count, column, interval, retention }) {
  return [plural(count, interval), html("span.muted", ` of ${column}${retention ? `, kept ${retention}` : ""}`)];
}
