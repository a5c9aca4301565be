# Describe of a portal ran its query

**How it showed.** `SELECT set_config(...)` took effect with no Execute, and so would `pg_terminate_backend`.

**Cause.** A query is started at Describe, so as not to be planned twice.

**Fix.** One that names a function with an effect is only described.

**Test.** `test_describe_of_a_portal_has_no_effect`, in `tests/clients/test_outcomes.py`.

**Cost.** Such a query is planned twice.
