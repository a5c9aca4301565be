# Copies of a subquery outran the planner's budget

**Who found it.** Two tests of planning's CPU failed on a busy host: `test_optional_rules[interval]` with `54001`, and fifty `IN`s as values.

**Cause.** An `IN` whose NULLs matter is three `EXISTS`, and each correlated one reads the outer rows again for its domain. A recursive term can share
no rows, so each level of nesting multiplied its plan. Besides, `Plan::new` copied all the steps below it for each new one.

The first guess was the walk that gives a join's sides columns of their own. A profile gave that 8% of the one statement, and none of the other.

**Fix.** A correlated subquery is read once, by an aggregate, if it reads no table, or if it has another inside it in a recursive query. Steps are appended in place.

| CPU to plan, one run on a busy host | Before | After |
|---|---|---|
| The slowest random statement, of 1,280 bytes | 1.77 s, and over 256 MiB | 0.07 s |
| Fifty `IN`s as values | 0.49 s | 0.09 s |
| The slowest other statement of fifty subqueries | 0.22 s | 0.21 s |

**Test.** `tests/sql/test_copied_subqueries.py` counts the copies: 4 became 1, and 220 inputs became 9. The tests of CPU are unchanged.

**Cost.** In a recursive query such an `IN` compares its value with each of its subquery's rows, where it could use a hash before.
