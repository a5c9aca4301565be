# A comparison with its constant on the left gave no rows, or too many

**How it showed.** `a LEFT JOIN b ON b.id = a.id AND 1 = a.id` matched nothing, and of `x >= 2.5 AND 2.5 < x` only the first was
kept. A `DELETE` took rows that it should have left.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion's `simplify_predicates` takes two equalities for a contradiction unless they are spelt alike, and breaks a
tie by the operator as it is written. Three more of its assumptions are wrong for us: it orders NULL before every constant, -0
before 0, and arrays otherwise than the executor does.

**Fix.** Before each call of `push_down_filter`, `rules/comparisons.rs` writes the comparisons of a filter, and of those that the
rule will merge with it, with the column on the left, NULL folded and one zero. One with an array is hidden from the rule. A
join's conditions reach that function only as filters.

**Test.** `tests/slt/conditions.slt`.

**Cost.** One more walk over each filter's conjuncts in each pass.
