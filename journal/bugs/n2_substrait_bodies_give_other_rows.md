# Substrait bodies gave other rows than they asked for

**How it showed.** A view was read as an empty table, and a table as its namesake in another schema. A count in two phases counted the partial
rows. Options of functions, a window's `DISTINCT` and declared types were passed over, and an interval column was read as text.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion's consumer skips the fields that it does not know, and knows columns by name.

**Fix.** `submitted/substrait/` stands around it for reads, joins, aggregates, calls, casts and literals, and honours or refuses each field, as
`docs/plans.md` lists. Each read has an alias of its own. Going through the consumer showed more: a virtual table's filter was ignored, a semi join
in which NULLs match was taken for `INTERSECT ALL`, and the columns of grouping sets were in DataFusion's order.

The plan does not go through SQL's rules for numbers: there a sum of bigints is a numeric, and in Substrait each call declares its type.

**Test.** `test_every_part_of_a_substrait_body_is_honoured_or_refused` in `tests/plans/test_meaning.py`, and
`test_grouping_sets_give_their_keys_as_declared_and_then_their_measures` in `tests/plans/test_substrait.py`.

**Cost.** What is not honoured is refused, even where these rows would not have shown it, as with `overflow: SILENT`. The average of integers is
truncated where the plan declares an integer, as Substrait defines it.
