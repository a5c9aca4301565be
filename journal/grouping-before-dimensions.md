# Grouping facts before their dimensions are joined

## The problem

A breakdown by a product's name joined every sale to its product, and hashed the name for each. Grouping by the product's id first, by hand, was 2.4 to 4.1 times as fast.

## The design

The facts' grouping is exactly the rollup that a materialized view would store. So the code that matches queries to views moved to `rollups/`, and a query now uses it with a rollup
of its own making. That gave averages, sums of a dimension's columns, a `CASE` on a label and distinct counts with no second implementation. It gained one rule: `sum(total * rate)` is `sum(sums * rate)`.

There are two placements, chosen by cost. A *whole* grouping is finished before the joins are planned, so a dimension that would be broadcast meets a few thousand groups in one place.
An *early* one is put into a fragment that is already placed, and each run groups what it has. It adds no stage, and sends six departments where the whole one would send 8,000 products.

CPU in ms for 6 million sales (`bench/run forms`), in one build with the rule on and off:

| Question | Joined first | Grouped first |
|---|---|---|
| By product, 8,000 names | 59 | 37 |
| By region and status, 2,000 keys | 58 | 38 |
| By department: 8,000 keys, 6 groups | 44 | **67** |
| By region and year: 292,000 keys, 27 groups | 73 | **100** |
| TPC-DS 22, at scale 1 | 258 | 60 |

## Wrong guesses

- **That it always pays where the rows shrink sixfold.** It did when it was written. Then the executor learned to join a small dimension by codes and to add up few groups in lanes, and the two bold rows
  turned into losses. An early grouping now needs few keys, labels that are about as many as the keys, or a large dimension.
- **That the lower aggregate should be the one whose partials are cached.** The join above hands it a runtime filter, and a filtered aggregate takes no partials, so dashboards lost all their hits.
  The upper one is cached instead, with the early one inside it.
- **That a dimension which only filters should become a semi join.** It took 30 ms against the inner join's 31, since both hand the scan the same keys. It was not built. Such a join is kept *below* the grouping.

## Rows that the query never reaches

A grouping below a join computes its arguments for rows that the join drops. Whatever may fail or overflow therefore stays above, unless every join keeps all rows.
A sum of floats can always overflow in principle. It goes below only while the column's statistics show no value beyond 10^30. If two values near 10^308 are then committed under a plan that is kept,
the query may fail where it need not. It gives no wrong row.
