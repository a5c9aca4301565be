# A quotient is rounded to 16 places over Arrow and in exports (K16): still open

**How it showed.** `1 / 7e15` is sent as 0.0000000000000001, where the wire of PostgreSQL gives 17 digits. An outside review listed it at c10d57bf.

**Cause.** The schema comes before the rows, and has one scale. PostgreSQL gives one quotient of two `bigint`s 19 digits before the point, and another 36 places. No `decimal128` holds both.

| Weighed | Why not |
|---|---|
| `decimal256(76, 38)` | Tried with DuckDB 2.0.1. It refuses that type in Arrow, and reads it from Parquet as a double, which loses the same digits |
| Text | Every average would be a string, for programs to which 0.2.0's manual promises `decimal128(38, 16)` |
| `22003` for any rounding | It would fail `1 / 3.0` |
| A scale from the rows | The type would change from run to run, and between an export's files. A statement is also described before it runs |

**No fix is possible within what 0.2.0 promises.** Its manual gives such a column the type `decimal128(38, 16)`, and a program that follows it must keep working.
Take two statements, `SELECT 1 / 3.0` and `SELECT avg(x)` over 0, 0 and 1. Each has the value 0.33333333333333333333, which that type does not hold. A server can only send another type,
refuse, or round. The first two break that program, and the third is this issue. An exact quotient can only be something that a client asks for, and a cast to `TEXT` or `DECIMAL(p,s)` is that.

**Test.** `tests/sql/test_open_values.py`, expected to fail.
