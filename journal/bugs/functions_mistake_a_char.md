# `array_replace`, `nullif`, `string_agg(DISTINCT ...)`, `IN` and `LIKE` mistook the type of a `CHAR`

**How it showed.** `array_replace` showed no padding, and `array_position` missed a padded text. `nullif(name, '')` gave a new table the length of `name`, and `nullif(code, note)` was padded.
`string_agg(DISTINCT code, '|')` joined padded values. `note IN (code, 'x ')` trimmed its constant, and `name IN (SELECT code)` missed an outer query's `CHAR`.
`LIKE`, `concat` and `to_json` saw no padding of lengths that a view or a subquery had mixed.

**Who found it.** A developer, by comparing 10,000 generated statements with PostgreSQL's answers. `array_replace` and `nullif` were known.

**Cause.** Each lacked PostgreSQL's rule for its types. The padded copy of a mixed value was made only for the result.

**Fix.** Each has its rule: `nullif` gives the type in which it compares, and what is sought in an array takes the type of the items. `LIKE` and its kin get a padded copy too.

**Test.** `tests/slt/distributed/mixed_chars.slt`, and `test_a_table_has_the_type_in_which_nullif_compares` in `tests/sql/test_declared_types.py`.

**Cost.** One more column or aggregate for such an operand, with which a materialized view may no longer answer. `string_agg(DISTINCT ...)` of numbers, which PostgreSQL refuses, sorts them as text.

**What is left.** No copy reaches a subquery that is an expression, or an `array_replace` whose items have mixed lengths (`test_mixed_lengths_after_rare_operators`).
An array that is cast to `TEXT` has no padding. That was not tried, since arrays are stored as text, and must stay unpadded there.
