# g8: a failing cast quotes a row that a policy hides

**Found by** an outside test of rights, which compared two roles' answers with those from copies without the hidden rows.

**How it showed.** Under `USING (who = current_user OR is_public)`, `WHERE id IN (1, 2) AND card::int IS NULL` gave
`Can't cast value 4111111111111111`, from the hidden row 2.

**Cause.** `is_leakproof` passed the casts that "keep every value or fail", so they were tested in one filter with the policy.
Nine functions each had their own idea of what can fail.

**Fix.** `berth_sql::failure::Failure::of` answers for all: never, only by overflow, or maybe, which is the default. Only what never fails
comes beside a policy. The planner's other answers are gone. One of them was wrong too: a correlated `sum(wide::int)` was computed for keys
that no outer row had, and failed there.

`may_overflow` stays beside it. It asks the table's statistics whether an overflow can really happen, which no barrier may rely on.

**Elsewhere.** `prune::filter` and `through_values` move conditions past a narrowing cast too, but the scan's guard is split off after them.

**Tests.** `tests/test_failing_conditions.py`. `crates/exec/tests/extremes/never.rs` tries the ends of 22 types on every cast, operator and function that is said never to fail.

**Cost.** A correlated aggregate whose argument can fail reads the outer rows twice, to find its keys. No plan in the planner's tests changed.
