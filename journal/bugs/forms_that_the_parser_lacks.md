# `N'ab '` was a text, and some valid forms were refused

**How it showed.** `N'ab ' = 'ab'` was false. `= ANY ((SELECT ...) UNION ...)`, `E'\xc3\xa9'`, `(SELECT WHERE ...)` and `ROLLUP ((n / 5) * 5)` got errors.
A negative length in `substr`, and `chr(0)`, had other codes than PostgreSQL's. Outside comparisons with PostgreSQL found them.

**Cause.** The `N` was dropped. sqlparser decides what a bracket opens by its first token, and reads each escape as a whole character.

**Fix.** `N'...'` is a `bpchar`. The other forms are repaired among the tokens (`binder/src/parse`). The same mistake refused `((SELECT 1) UNION ...)` as a value.

**What failed.** A cast among the tokens also changed the views and defaults that 0.1.0 stored as written, as an outside test of the fix found. The binder now gives the type, and not in those (`binder/tests/earlier_views.rs`).

Definitions, `COMMENT` and `PREPARE` still refused `E'\xc3\xa9'`, as another outside test found: the frontend has a tokeniser of its own. Both now read such escapes through one function.

**Test.** `tests/slt/rare_spellings.slt` and `tests/sql/test_open_values.py`.

**Cost.** As in PostgreSQL, `N'2026-01-01'` now needs a cast to be compared with a date.
