# A coordinator without a spare served a catalog that had gone back

**How it showed.** One of etcd's disks was empty and one old, and they started with no override. A coordinator with an empty disk answered from that catalog, and its commits took the place of confirmed ones.
The developer who wrote the tests for [the quorum before an override](quorum_before_an_override.md) found it.

**Cause.** A coordinator on etcd trusted the catalog until something spoke against it.

**Fix.** If the catalog has active workers, one that starts without a spare is `Unconfirmed`, as on an embedded catalog: it neither serves nor leads. Half of the workers confirm it by their heartbeats.
Workers keep to a coordinator that answers, so another coordinator confirms it too, by renewing a session that says that it trusts the catalog. So does a new era, which asks the workers by itself.
Until then it saves no spare, which a restart would take for proof (`catalog/src/catalog.rs`).

**Test.** Both `test_a_coordinator_without_a_spare_...` in `test_lost_disks.py`, which were expected to fail, and `test_a_wiped_coordinator_serves_on_the_word_of_another_or_of_the_workers`.

**Cost.** A new or wiped coordinator waits about a second for another, or else for half of the workers. No format has changed, but a coordinator that has just started now says that it reaches no worker, and `Reach::Unknown` only means that it is not trusted.

**Left.** A spare that is as old as the catalog still counted as proof. That is [mended since](a_coordinator_with_an_old_spare.md).
Workers know only what their heartbeats told them, so they can miss the last two seconds, and more if they were away. A coordinator of fcc8f3c trusts any catalog, and its word counts.
