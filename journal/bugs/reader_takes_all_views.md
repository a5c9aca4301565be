# A reader took all of a table's places for materialized views

**How it showed.** After a role with `SELECT` had made 64 views of a table, its owner got `54001`.

**Cause.** All views counted against one limit.

**Fix.** The owner and the admins have 64 places. Other roles have 64 more, and 16 each at most. The count is a premise of the commit: at first it was not, and six open transactions of one reader made 96 views.

**Test.** `test_a_reader_leaves_others_room_for_views` and `test_a_readers_transactions_share_its_places_for_views`.

**Cost.** A table may have 128 views. A reader that has over 16 keeps them, and can make no more. A transaction gets `40001` if others have meanwhile made more views of the table than it left places.
