# One open transaction kept all later garbage on the disks

**How it showed.** Beside a transaction that had written one row and read it, a table of 2 MiB that was overwritten 20 times took 78.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Workers keep all segments of commits above their writer's fence, and a coordinator had one writer, whose fence was its oldest open commit.

**Fix.** A transaction that stages rows or has drafts takes a writer for itself (`writer/src/ids.rs`). Writers are used again, so a coordinator registers only as many as it
has had such transactions at once. This also frees loads that were rolled back meanwhile, which marking the committed segments would not.

**Why nothing needed goes.** Neither the workers' rule nor the fence's has changed: no fence passes an open commit of its writer. Readers are kept by the watermark.

**Test.** `faults/test_room_on_disks.py`, where the idle transaction commits in the end.

**Cost.** A change of the catalog for each new writer, and an entry in every desired state.
No format has changed. A `REPEATABLE READ` transaction kept every version from its own on, until [a later fix](snapshot_keeps_later_versions.md).
