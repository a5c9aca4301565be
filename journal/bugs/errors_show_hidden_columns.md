# Errors told a role the columns of a table that it may not see

**How it showed.** `SELECT absent FROM secret` got `42703`, and `SELECT n FROM secret` `42501`. Other errors gave types, and the number of columns.

**Cause.** Rights are checked against a plan, and a statement with a mistake has none.

**Fix.** When a role's statement fails in planning, a planner says which tables its names had come to mean by then. If the role does not see one, it gets that refusal instead
(`coordinator/src/privileges.rs`). A submitted plan is planned again without those tables, and must fail in the same way. A view's sources are checked before its list of columns.

**Test.** `test_errors_tell_nothing_of_a_hidden_table`, for each kind of statement, and `test_a_role_is_told_of_its_other_mistakes`.

**Cost.** A role's statement that fails in planning, and may name such a table, goes to a planner twice.
