# Long numerics, digests and JSON, without an allocation for each row

## The problem

Looker sums a join's repeated side once with a *symmetric aggregate*: `sum(DISTINCT value + hash(key)) - sum(DISTINCT hash(key))`,
where the hash is an md5 made into a number of 39 digits. Those were 78 of [Monday's](monday-workload.md) 1,963 tiles, and 47% of their CPU.

Figures are workers' CPU for six such tiles over 30 million rows, with stored results off. The host had a load of 60 to 190 on 32 cores, and one binary
varied by a third from minute to minute, so only ratios mean anything.

| Change | Before, ms | After |
|---|---|---|
| 256-bit numerics, md5 in vectors, hexadecimal without branches, and one set for all groups | 7,600 | 2,050 |
| Grouping by the argument's columns first, with [the new join](join-lookups.md) and [aggregate](stored-form.md); not run side by side | 2,050 to 2,280 | 1,460 to 1,480 |
| Dropping repeats in bulk, writing long values in place, and no memo for unique texts; with the scan that gives stored forms | 1,870 | 1,460 |

I did not build the changes of a row apart. What each part was and is comes from the profiles, below.

## What was slow

- **Big integers.** The hash itself fits 128 bits, which I had not expected. It went to the heap anyway in three places: the cast to `numeric(65)` always did,
  a key of over 38 digits did, and so did nearly every step of the sum. There is now a tier of 256 bits between the two, for sums, products, comparisons and
  such casts. Its bytes are those that a big integer has, so nothing that travels has changed.
- **md5** takes 64 steps that each wait for the last, and DataFusion then made a string for each row. Thirty-two rows now go side by side in vectors, and the rounds
  are under 1% of a tile. With the cast of the key to text it takes 63 ns a row. Texts of over 55 bytes still go to the library.
- **The set** was a map of boxed keys for each group. One table for all groups still spent 22% of a tile in cache misses and in growing. Now values are appended,
  and repeats are dropped when the list has doubled, in pieces that fit the cache: 5% in those functions. A partial aggregate that has seen few repeats stops looking.
- **A memo that never hit.** A function of one text column is computed once for each distinct text. Digests are all distinct, and numbering them was about 5%.
  A sample of 256 rows now says whether to try.
- **Repeated rows.** The joins gave each key 1.3 to 2 times. Each run now groups by the groups and the argument's columns first, and adds the other aggregates up from
  there. That grouping takes 55 to 80 ns a row, against about 700 for what follows it. So it loses about a tenth where no row repeats, and it is left out
  where a key proves that. Floats and unconstrained numerics are never grouped so, since `0` and `-0`, or `1.0` and `1.00`, have different digests.

The optimiser already shared the common subexpressions, which I had guessed it did not.

Reading the idiom as "sum each key's value once" would be several times quicker again. It is right only if no two digests collide, and it helps only one tool's
spelling, so it was not done then. [Proven keys](proven-keys.md) now do it.

## 128 bits from the digest to the sum

That left about 900 ns for each distinct key, in a flat profile: twenty kernels each wrote a column of strings. Now a chunk's column may hold 128 bits a row, for a digest or a whole numeric
(`exec/src/operators/narrow/long.rs`). An integer's digits go straight into md5's block, a cast of its digits to bits is a shift, and arithmetic that overflows goes the general way.
Every digest is still computed and every value compared, so collisions count as they do in PostgreSQL.

CPU ms of each operator in one tile, with 854,000 keys in 1.7 million joined rows. They are from `EXPLAIN ANALYZE`, once each and not side by side; its scans and joins were a fifth quicker in the later run.

| | Before | After | Floor |
|---|---|---|---|
| Grouping by the key, with [packed ranges](group-numbers.md) | 63 | 45 | 15 |
| `md5(key::varchar)` | 57 | 17 | 7 |
| Digits to bits, and the product | 125 | 9 | 3 |
| The sums, and two [sets](distinct-sets.md) | 336 | 51 | 15 |
| Merging the sets | 175 | 49 | 12 |

Monday's 37 such tiles went from 249 ms to 102 by these changes, before any to joins. Both sets still go through an exchange whole, at 16 bytes a value: a bucket key
proves nothing about digests.

## Quotients, roots and variances

TPC-DS 39 had become 2.1 times slower when `stddev` of integers became exact: 2,010 ms against 940, with big integers at the top of the profile. Only the dividend or the square
passes 128 bits, and never the result. Those now take 256 bits, and a root starts from a float's. It takes 600 ms against 840.

TPC-DS 75 still takes 1.6 times what it did before numerics had their own scales. Its UNION groups by a numeric's key, which goes to DataFusion's general table, and keeps a `min` beside it.

## JSON

`->>` made a string of every key of an object, and `@>` normalised both sides for each row. Now a member is found without a copy, and the right side is taken apart once.

| CPU ms for 200,000 documents | Before | After | PostgreSQL 15 |
|---|---|---|---|
| `payload->'device'->>'os'` | 545 | 237 | 86 to 141 |
| `payload @> '{"device": {"os": "os1"}}'` | 1,280 | 201 | 56 to 81 |

A `jsonb` is stored as text, so every lookup still parses the whole document. Only a binary form would end that.
