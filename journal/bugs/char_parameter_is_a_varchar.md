# A parameter that was a `CHAR` was taken for a `VARCHAR` or a `TEXT`

**How it showed.** With `'OSL '` declared as a `bpchar`, `$1 INTERSECT SELECT code` lost its row, and `note = $1` found the `TEXT` with the space in place of that without.
Without a type, `$1 UNION SELECT code` and `array_prepend($1, codes)` showed no padding.

**Who found it.** A tester of [an earlier fix](text_parameter_matches_a_char.md).

**Cause.** A `bpchar` had the mark of a `varchar`. And all marks were gone before the result was padded.

**Fix.** It has a mark of its own, as a [`CHAR` that may have spaces](spaces_of_mixed_chars_count.md). A parameter without a type gets that mark where it is mixed with `CHAR`s. The mark stays until the optimiser runs.

**Test.** `test_the_padding_of_a_char_parameter_does_not_count` and the two after it, in `tests/sql/test_declared_types.py`.

**What failed.** Trimming it as it is bound had been undone. With the mark, `codes || $1` at first read the parameter as an array, which the generated comparison with PostgreSQL showed.

**Cost.** A `VARCHAR` column that is compared with a `bpchar` is trimmed first, so no rows are skipped by it.

**What is left.** A parameter without a type is typed anew in each use (`test_an_open_parameter_has_one_type_in_all_its_uses`): nothing tells the frontend that it has met a `CHAR`.
An array that is declared as `bpchar[]` has no mark. `name = ANY(ARRAY[$1, $2])` of a `VARCHAR` is planned as `IN`, and so keeps the column's spaces (`test_a_varchar_among_char_parameters`).
It now also misses a value with the parameter's own spaces, which it used to find. In exchange `IN` is right.
A NULL has no mark, so `$1 UNION SELECT code` then shows no padding (`test_padding_beside_a_null_parameter`). Padding it was tried, and was wrong for a NULL that is declared as `text`.
