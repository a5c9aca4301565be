# Quotients are rounded over Arrow, and numeric keys drop their zeros

**How it showed.** Over Arrow and in Parquet, `1 / 3e15` is 0.0000000000000003. A `NUMERIC` key of 2.50 is 2.5. Both were known issues of 0.2.0.

**Cause.** A schema comes before the rows, and has one scale. A quotient's scale follows from its operands' values. Keys are hashed, sorted and looked up by their stored bytes.

**Fix.** None. No `decimal128` holds every quotient: that of two `bigint`s as numerics needs 19 digits before the point, or 36 after it.

| Way to send a quotient | Why not |
|---|---|
| `decimal256(76,40)` | Tried with DuckDB 2.0 as the reader. It refuses the Arrow column, and reads the Parquet column as a float |
| Text | Exact, but every average on a dashboard would stop being a number |
| An error where digits would go | `1 / 3.0` has 20 places, so nearly every average would fail |

[None of them is open to us](quotients_have_16_places_in_arrow.md) while programs written for 0.2.0 must keep working.

The key's zeros can be kept, but only by a new stored form. Two were traced through the code, and neither was built:

| Way to keep them | What it takes |
|---|---|
| A hidden column with the scale | A column that no statement sees is now a dropped one, which copies, purges and `VACUUM` empty. And each way in converts one column at a time: changes, plain inserts, three formats of `COPY`, and files |
| Keys that are compared without their zeros | The same rule in the bucket hash, the sort order, zones, indexes, tombstones and the check of conflicts. One that is missed stores a key twice, or loses a delete |

Both can lose rows where this bug loses only zeros, so they need a release's worth of fault tests.

**Decision.** Both stay, and `docs/types.md` describes them: the first is rounded to its announced type, and the second is the same number.

**Test.** `tests/sql/test_open_values.py` holds both to that.

**Cost.** None.
