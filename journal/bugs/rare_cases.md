# Rare forms that differed from PostgreSQL

Outside comparisons with PostgreSQL found these. `tests/slt/rare_cases.slt` has the cases, unless a row names another test. No fix has a cost.

| What was seen | Cause | Fix |
|---|---|---|
| `NOT EXISTS (...) IS NULL` was false | The parser took `NOT EXISTS` for one operand | The dialect reads the `NOT` |
| `interval '36 hours' days` was zero | It took the alias for a unit | A plural is a unit only after a bare number |
| `array_position` refused a start outside the array | DataFusion's check | The start is clamped |
| `DEFAULT 'now'`, and `'now'` in a view, were read at each use | They were stored as `now()` | A new definition stores the constant |
| `MS` read `0254` as 25.4 ms | It was always a fraction | Over three digits are a count |
| `to_char` of a time with an empty template was empty | | It is NULL |
| `chr(0)` gave a NUL | DataFusion allows it | It is refused |
| `row_number() OVER (ORDER BY (SELECT NULL))` lost a subquery's order | The constant counted as an order | It is dropped |
| `nullif(NULL::timestamp, now())` got `0A000` | DataFusion holds constants equal whatever their zones | Their forms are compared too |
| A sum of over 240,000 years of hours had days, and a product of over 292 was refused | A fallback, and a limit for workers that can no longer join | The sum gets `22003`, and the product is computed |
| `EXECUTE` refused a parameter after `FETCH FIRST` or `ESCAPE` (`tests/test_prepared_types.py`) | The parser takes only constants there | It takes a bracket or a `CAST` |
| `LIKE p ESCAPE '#'::text` gave the text `true` | The parser took the cast for that of the whole test | A cast or a `\|\|` belongs to the escape |
| Substrait's `rank` by an interval gave `XX000` (`tests/plans/test_substrait_values.py`) | DataFusion has no `RANGE` of intervals | It becomes `GROUPS`, as in SQL |

**Left as they are.**

- `100k` is `100 AS k`, as it was up to PostgreSQL 14. Views that 0.1.0 stored as written may have that.
- `to_json(q) FROM u q (p1, p2)` has the aliases as keys. PostgreSQL has them too if `u` is a subquery.
- Which of 1.0 and 1.00, or of `{0}` and `{-0}`, a group or a `max` shows. They are equal.
- `FM` inside a packed template reads a date that PostgreSQL refuses.

**Still open**, in `tests/sql/test_open_values.py`: a recursive `UNION` of `bpchar`s, the precision of a `time` in `CREATE TABLE AS`, a `RANGE` of infinity
from infinity, and three forms that the parser refuses.

**Undone.** `N'ab ' = 'ab'` is false. Reading it as `bpchar 'ab '` mended that, but made defaults and `ESCAPE` refuse it, as an outside test of the fix found.
The later binder has it as PostgreSQL does.
