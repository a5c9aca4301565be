# A second override in a row lost a commit that etcd had

**How it showed.** A tester of the override found it. After a blackout, two members were vouched for, and restarted once more before any coordinator ran. The cluster went on from a spare of version 10, though etcd had 11.

**Cause.** [The fence](reads_of_what_an_override_left.md) made an override doubt the last change, so that a spare of that same version wins. Each further override doubted one change more, and then an older spare won.

**Fix.** An era that is not settled has no change of its own, so an override of it doubts nothing more (`catalog/src/eras.rs`).

**Test.** `overrides_in_a_row_doubt_only_one_change`, in that file. The tester's case now keeps its three rows.

**Cost.** None.
