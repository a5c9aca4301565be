# A reader took all of a table's places for materialized views

**How it showed.** After a role with `SELECT` had made 64 views of a table, its owner got `54001`.

**Cause.** All views counted against one limit.

**Fix.** The owner and the admins have 64 places. Other roles have 64 more, and 16 each at most.

**Test.** `test_a_reader_leaves_others_room_for_views`.

**Cost.** A table may have 128 views. A reader that has over 16 keeps them, and can make no more.
