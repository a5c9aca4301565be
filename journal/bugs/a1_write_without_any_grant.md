# A role with no grant could change any table

**How it showed.** `MERGE INTO t USING (SELECT $1$'$1$) s ON true WHEN MATCHED THEN DELETE` emptied a table for a role that had no
privilege on it.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The privileges were found by skimming the text for verbs, and the skim ended that constant elsewhere than the parser
did. `SELECT` was asked for only if a scan was left in the plan.

**Fix.** The resolver says what a change needs (`Needs` in `sql/src/change.rs`), from the syntax tree, with `SELECT` wherever the
table is a relation of the statement. A scan of it that no view accounts for needs `SELECT` too. The skim now only routes
statements, and `parse/screen.rs` refuses any text in which it and the tokeniser disagree on a quote or a comment.

**Test.** `test_a_change_needs_just_its_own_privileges_however_it_is_spelt` in `tests/test_roles.py`, and those in
`parse/screen.rs`.

**Cost.** One more pass over the text of each statement that is planned. `EXPLAIN` of a change needs the change's privileges, as
in PostgreSQL.
