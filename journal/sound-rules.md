# Sound rules

**The problem.** Berth ran all of DataFusion's rules, and kept each from harm by a list of the plans that it was known to get wrong. Every outside comparison
with PostgreSQL found plans that those lists forgot: eleven bugs in 0.2.0, four of which made a `DELETE` remove the wrong rows. Most had one cause.
The rules find a column by its name, often without its table, and the names were the user's.

## The design

| Part | Where, in `crates/sql/src` |
|---|---|
| Every column gets a name of its own, and a union's arms share theirs | `rewrite/names.rs` |
| Only listed rules run, some behind a guard | `rules/optimiser.rs`, `rules/filters.rs` |
| The simplifier sees one test at a time | `rules/simplify.rs` |
| After each rule, an operator has the columns that it had, and no join has lost a condition. Otherwise the statement fails | `rules/audit.rs` |
| A recursive query is planned as any other | [b13](bugs/b13_subqueries_in_a_recursion.md) |

The audit does not compare conditions across the two rules that rewrite them, of which the simplifier is one. Five of DataFusion's rules are left out:
two that were off, two for fields of structs, and that for `LATERAL`.

`SET berth.optional_rules = off` leaves only the simplifier and the rule that makes `DISTINCT` an aggregate. Berth's own planner then joins every subquery.
`tests/sql/test_optional_rules.py` compares both settings on 1,260 random statements over 21 types. It cannot see a mistake of the simplifier that both
make, so `tests/slt/simplified_conditions.slt` has PostgreSQL's answers for that.

## Choices

- **Names in the binder, or in a pass of their own.** A Substrait plan never meets the binder, so it is a pass over the logical plan.
- **One counter for the statement** would give two copies of a `WITH` query different names, and the planner shares an aggregate only between equal copies.
  So a name has the number of its query, equal queries have one number, and a copy is renamed only where another is in sight. This was reasoned, not measured.
- **Aggregates keep the names that DataFusion spells**, up to the next projection. Its rule for a single `DISTINCT` sees no call under an alias.
- **Nothing stored has these names.** Rollups and summaries are identified after the planner has numbered the columns, and shapes before the pass.

## What it found

- By reading: a condition on `x` could move below `PARTITION BY x::date`, since a cast has its operand's name. And `x # x` was taken for 0 even if `x` is NULL.
- By the random test: under a `DISTINCT`, a join whose condition has a subquery of both sides became a semi join, and got `0A000`.

## What plans lost

Compared with 0.2.0 by `EXPLAIN`, at a tenth of scale 1 on three workers. That includes the fixes of [false errors](bugs/y4_y5_casts_ahead_of_their_guards.md). Nothing was timed.
All 22 queries of TPC-H and all 99 of TPC-DS have DuckDB's answers, and 110 of them have the same operators as before.

| Queries | Difference |
|---|---|
| The twelve freight dashboards | None: their recorded plans are the same |
| TPC-H 11 and 22, TPC-DS 14 and 24 | The keys of a comparison of numerics are computed below its join |
| TPC-DS 9 | Its averages are divided inside their `CASE` |
| TPC-DS 13, 48 and 85 | A list of states is tested both as a list and as an `OR`. 13 then broadcasts the addresses |
| TPC-DS 49, 71 and 74 | A join's sides are swapped; a join is made in each arm of a union; two filters fewer |

The two builds loaded the data apart and their estimates differ, which may explain the last line.

## Time

`bench/run analytics --scale 0.3 --suites tpch,tpcds --rounds 1` ran three times on each build, alternately, on 32 cores that did nothing else. These are Berth's times over DuckDB's:

| Build | TPC-H | TPC-DS |
|---|---|---|
| c10d57bf | 0.65, 0.72, 0.62 | 0.48, 0.45, 0.47 |
| e6f83f4b, with these rules and other fixes | 0.56, 0.67, 0.58 | 0.45, 0.46, 0.46 |

So no cost shows at that size. In the second run of the later build, TPC-H 1 took three times DuckDB's time.
