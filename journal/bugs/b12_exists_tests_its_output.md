# A correlated subquery tested its output in place of the column

**How it showed.** With `uuid` keys, `DELETE FROM users u WHERE NOT EXISTS (SELECT * FROM logins l WHERE l.user_id = u.id)` deleted every user.
An outside comparison with PostgreSQL found it in 0.2.0. 0.1.0 was right.

**Cause.** DataFusion adds the correlated columns to the subquery's outputs, and then finds them by their bare names. An output that was computed,
as each column that is stored as text is, had the same name. The guard looked only at outputs without a table, and the binder gave each one.

**Fix.** Every column gets a name of its own before any rule runs, and the guard is gone. [Sound rules](../sound-rules.md) has the design, and where else we looked.

**Test.** `tests/slt/colliding_names.slt`, and `tests/sql/test_optional_rules.py` at random.

**Cost.** One more pass over each plan.
