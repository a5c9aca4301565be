# Dashboards whose keys are text

## The problem

The [other schemas](other-schemas.md) had been tuned on, so we wrote two more as other companies would: [a payment
processor](../bench/shapes/payments.sql), with UUIDs as keys and merchants by Zipf's law, and [a games
studio](../bench/shapes/games.sql). The studio's ten queries were not run until the work was done.

No answer was wrong, but one merchant's dashboard cost as much as everybody's. Two thirds of its samples were in testing a string
by its first 16 bytes, which reads a view and the text for every row. The plan's filter then tested it again, and a join on text
passed no keys down at all.

## What we do

- **Fingerprints.** The cache keeps 32 bits of a hash beside each string. An equality, an IN list or a join's keys are tested on
  those, which reads 4 bytes a row in place of 37 to 52. The cache grew by 12%, over all six schemas.
- **Ranges of text are exact,** so the plan needs no filter for them, and the column is not copied.
- **LIKE and `<>` are sieves,** tested once for each distinct string where a row group has few.
- **Checks take turns** over a window of row groups. Each prefetches for the rows that the last one left, and the one that has
  kept the fewest goes first.

We did not build a dictionary for each table, or batches that point into the cache. With either, a batch would keep alive
memory that no query is charged for.

## What it measured

CPU milliseconds for one query, on 4 workers and their coordinator, as the median of three runs. The build before cc67951 and
0f28f58 ran at the same moment, at a load of 15 to 35. Other work of that hour lies between them too.

| Query | DuckDB | Before | After |
|---|---|---|---|
| `find_payment`: one UUID, not the bucket key | 103 | 156 | 17 |
| `search_memos`: LIKE | 43 | 217 | 45 |
| `merchant_recent`: one merchant's top N | 89 | 86 | 23 |
| `dispute_reasons`: a join on a UUID | 40 | 79 | 24 |
| `one_trade`: some of a dimension's text keys | 78 | 103 | 37 |
| `merchant_volume` | 36 | 58 | 24 |
| `active_payers`: two distinct counts | 33 | 180 | 160 |
| `top_merchants`: every row is joined and grouped | 35 | 123 | 136 |

| Geometric mean of after over before | Run 1 | Run 2 | Run 3 | The worst query in any run |
|---|---|---|---|---|
| Payments, 20 queries, tuned on | 0.54 | 0.54 | 0.54 | 1.18 |
| **Games, 10 queries, when first run** (at b330cc8, at a load of 50 to 100) | 0.68 | 0.65 | 0.62 | 1.24 |
| Games again | 0.59 | 0.58 | 0.57 | 0.97 |
| Games on 60 workers, with a tenth of the rows (at a load of 150) | 0.79 | 0.82 | 0.84 | 1.41 |
| The 52 earlier queries | 0.94 | 0.90 | 0.92 | 1.26 |
| Freight, 12 queries | 0.97 | 0.96 | 0.89 | 1.20 |

The studio's queries were held out, but the same hand wrote them, and they have the same kinds of keys. On 60 workers `by_genre` lost
in all three runs, and we did not find out why. Nothing was run on 600.

## What went wrong

- **Testing 64 rows into a mask** for every check made the sieve of `never_billed` 19% of its samples, from 13%,
  [as we had found before](own-operators.md#smaller-things). It is kept for plain comparisons, which the processor makes several at a time.
  That query still lost 4 to 22% until rows were picked from a run without first being listed. It then gained 3 to 11%.
- **One product for two words** of a group's key (b330cc8, removed in 0f28f58) was to halve the hash. Alone it took 6.6 ns a row
  against 4.6 for two integers, and 17.6 against 17.1 for 32 bytes of text. Keeping a missed row's hash changed nothing.
- **Sizing [parts](own-operators.md#parts) by bytes,** 16 for a row, gave 0.82 to 0.86 on one query and 1.07 to 1.55 on another. Not kept.
- 70% of `search_memos` was in `memcmp`, which it called for the empty words before and after `%...%`. We take it that a masked load
  from an empty string's made-up address stalls the processor.
- Our first text hash gave strings of 13 and 14 bytes the same value. Its test found that.
- Integers now share the table of `count(DISTINCT ...)` with other types. That took the workers of `api_endpoints` from 102 ms to 87,
  with the other changes, and its coordinator from 10 to 13.

## Still slow

- A row that is joined on text and then grouped by text costs over 100 ns, in a flat profile of hashing, comparing and copying.
- `count(DISTINCT bucket_key)` is counted in place, but not if another distinct count stands beside it. All the values then travel.
- A CASE that gives labels builds plain strings, which are turned into views to be grouped: about a sixth of `size_bands`.
- Each step of the scrub walks over all of a worker's segments, once for each pack. With all six schemas loaded that was 7 to 10% of the samples
  in a light query's profile.
