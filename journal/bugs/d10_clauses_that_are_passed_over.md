# Clauses and type modifiers that were accepted and did nothing

**How it showed.** A padded `CHAR(5)` was not found by `code = 'OSL'`, `VARCHAR(3)` took any length, and `TIMESTAMP(0)` kept its fraction.
`count(DISTINCT t.*)` was 1. `FILTER` on `row_number()` and the lengths of `char varying(2)` and `varchar(2)[]` were dropped.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A column had no place for a modifier, and DataFusion's binder passes over these clauses.

**Fix.** A column keeps its `Modifier`. `functions/modifiers.rs` fits values to it, in the query of a change, so that keys and `RETURNING` see what
is stored, and in the decoders that every load goes through. Casts use the same code. A `CHAR` is kept without its padding, and a constant beside
one loses its own (`typing/padding.rs`). `pg_attribute` shows the modifier, so a dump keeps it. `ALTER ... TYPE` to a narrower one reads the column, and
conflicts with a write beside it. `count(DISTINCT t.*)` counts rows, and the clauses that nothing honours are errors.

**Test.** `tests/slt/modifiers.slt`, and `tests/sql/test_declared_types.py` for loads, backups and concurrent writes.

**Cost.** The catalog and a backup's manifest gain a field, which needs feature version 4. Until `FINISH UPGRADE` a column is made without it, with a notice.
Columns from earlier builds have none, and `ALTER ... TYPE` gives them one. Rollups are built again once, since their names digest the columns.

`padded_values_miss_a_char.md` and `char_shown_without_padding.md` have what followed.
