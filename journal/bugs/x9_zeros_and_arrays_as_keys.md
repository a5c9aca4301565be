# Some operators told -0 from 0, or moved the NULLs inside arrays

**How it showed.** `array_agg(id ORDER BY f, id)`, `mode`, `count(DISTINCT (k, f))` and `ARRAY[f] IN (SELECT ...)` told the zeros apart, and
`GROUP BY f, f::text` did not. `ORDER BY a NULLS FIRST` put `{NULL}` first, and `<` did so always. `array_agg(DISTINCT k ORDER BY k, k)` was `22P02`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each operator had its own list of corrections. Arrow applies a sort's options to an array's items too. DataFusion drops a group key that is
computed from another, and takes just one key in a `DISTINCT` aggregate.

**Fix.** They all use the [canonical values](d12_equal_values_are_told_apart.md). A join computes those before it hashes, so a spill or a shuffle sees them too.
An array or a row is ordered by a text, `order_key`, in which a NULL part is greatest. The optimiser keeps a group key that is computed from a float,
and carries no condition that calls a function over a join on floats.

**Test.** `tests/slt/distributed/equal_keys.slt`.

**Cost.** A sort by an array also holds its key, which is two to five times its size.

**What is left.** [A group of -0](group_of_negative_zeros.md) was mended later. [Subqueries](values_that_served_as_keys.md) have their own entry.
