# A quotient is rounded to 16 places over Arrow and in exports (K16): still open

**How it showed.** `1 / 7e15` is sent as 0.0000000000000001, where the wire of PostgreSQL gives 17 digits. An outside review listed it at c10d57bf.

**Cause.** The schema comes before the rows, and has one scale. PostgreSQL gives one quotient of two `bigint`s 19 digits before the point, and another 36 places. No `decimal128` holds both.

| Weighed | Why not |
|---|---|
| `decimal256(76, 38)` | Tried with DuckDB 2.0.1. It refuses that type in Arrow, and reads it from Parquet as a double, which loses the same digits |
| Text | Every average would be a string, for programs to which 0.2.0's manual promises `decimal128(38, 16)` |
| `22003` for any rounding | It would fail `1 / 3.0` |
| A scale from the rows | The type would change from run to run, and between an export's files. A statement is also described before it runs |

**Test.** `tests/sql/test_open_values.py`, expected to fail.
