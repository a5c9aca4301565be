# Pushdown: any condition before the other columns

## The problem

A scan knew ranges, lists of keys and two tests of text. Any other condition ran above it, after every column of every row had been decoded. So
`SELECT * ... WHERE order_uuid = x OR payment_uuid = x` took a thousand times as long as either half. A top N narrowed its cutoff only by a whole number.

## What we chose

Storage knows no SQL, so the executor hands the scan a function of some columns. The scan calls it with the rows that are left, in their stored form, and it runs
the evaluator that a filter would. Lists, `LIKE`, flags and `IS NULL` keep tests of their own, which cost next to nothing to begin.

| Question | Chosen | Set aside |
|---|---|---|
| A condition fails in the scan | Its rows stay, and the filter above decides. So the scan may reorder conditions, and never fails for a row that the query would not reach | Failing there needs the guards' order, and a way to tell such an error from a damaged page |
| Evaluating it twice | The scan signs a *receipt* for each chunk that passed every test | A promise for the whole scan. It could then neither fail softly, nor leave row groups of a few dozen rows to the filter, which takes thousands at once |
| The order | By decoded bytes for each row dropped, with the tests of whole strings and SQL last | By time, which a busy host falsifies |
| An OR across columns | Its arms' keys and ranges travel beside it, for indexes and zones | A union of scans, which gives a row twice if two arms hold |

## What it measured

CPU in ms, on history at scale 0.3 with a cache of 5%, on a very busy host. The later build has the [quicker decoding](decoding.md) and the executor's work on stored forms too.

| | Before | After |
|---|---|---|
| All columns, for an OR of two UUID columns of which only one has an index | 5,877 | 582 |
| Four columns, for `lower(review) LIKE '%...%'` | 268 | 151 |
| `count` of two columns of text | 856 | 71 |
| All columns of the top ten by a decimal | 5,705 | 2,133 |
| The same by a float | 5,876 | 5,408 |
| Four columns of the top ten by text | 1,343 | 441 |

An OR of two indexed columns was not timed. A test holds it to two stripes of 1,024 rows.

Without receipts, a trend took 76 to 85 ms against 66 to 80, and a search of text 43 to 53 against 40 to 47. Looking for a `LIKE`'s longest word in a whole
page at once, and not in each string, took the search from 45 to 52 to that 40 to 47. Both are near the noise.

## What we got wrong

- We took a filter to lie right above its scan. The optimiser puts a part that occurs twice into a projection between them, and a guard such as `b <> 0` into a filter of its own.
  A condition now moves through both, composed with the projection. It has no receipt there.
- A boolean's cutoff was taken from its range and not its value, which would have lost rows. The property test found that.

## What is left

- A wide top N is still dear. Each driver has a cutoff of its own, and one row that beats or ties it costs a page of every column. The cure is to read the other columns after the sort.
- Beside a condition, a column that only the filter reads is still copied for a row group of which few rows pass.
