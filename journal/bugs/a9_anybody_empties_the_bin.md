# Any role could empty the recycle bin

**How it showed.** A role that dropped 1,000 empty tables purged everybody else's. Three namesakes purged one, and
`public."sales.orders"` counted as a namesake of `sales.orders`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Both limits were counted over all roles' tables, and names were compared by their keys.

**Fix.** They are counted for each owner. Beyond 4,000 in all, the owner who has most loses the oldest, but never one of the cluster's
last thousand. `UNDROP` and `PURGE` are not stopped by another role's namesakes.

**Test.** `test_namesakes_of_another_role_do_not_push_a_dropped_table_out` in `tests/test_shared_by_roles.py`, and those of
`crates/catalog/src/recycle_bin.rs`.

**Cost.** The bin may hold four times as many tables. It takes effect at feature version 3.
