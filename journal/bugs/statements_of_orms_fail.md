# Statements that ORMs send every day failed

**How it showed.** A tester of the clients found these errors. None gave wrong rows.

| What failed | Cause | Fix |
|---|---|---|
| `GROUP BY` a primary key, with the table's other columns selected: `42803` | The binder is told of no keys | The columns that are used become keys too (`resolve/keys.rs`) |
| `$1 \|\| id`: `42883` | The parameter took its neighbour's type | It is text |
| `FETCH FIRST $1` and `ESCAPE $1`, once described: `0A000` | A cast was written where the parser wants a bare value | None is written there. `FETCH FIRST (n)` is read as `LIMIT (n)` |
| `concat` of a `UUID`: `0A000` or `22P02` | It was typed as bytes, before its arguments were cast | It is typed as text from the start |
| `string_agg(DISTINCT x, $1)`: `22P02`, or unsorted | Only a quoted separator was known | A parameter is text, and is taken too |
| `WITH ORDINALITY t (a, n)`: `42000`; a subscript of a `jsonb`: `42804` | Another check came first | `0A000` |

**What failed.** Having `concat` ask for text in place of a `UUID`: DataFusion knows no such cast, and refused the call.

**Test.** `tests/slt/orm_queries.slt`, and `test_parameters_where_orms_put_them` in `tests/clients/test_described_types.py`.

**Cost.** None for a query that ran before.

**What is left.** A primary key does not stand for its table's columns in a materialized view, where more keys could change the stored rollups of one that exists, nor beside
grouping sets or as a column that `USING` has merged. `test_a_merged_primary_key_stands_for_its_columns` is expected to fail.
