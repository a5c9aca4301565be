# A commit on full disks got 58000

**How it showed.** With all workers up and their disks nearly full, an `INSERT` got `58000`, "it lacks earlier commits or staged rows", where `53100` is promised.

**Cause.** A full worker misses commits, and cannot fetch them later. It still had room for the new commit's own rows, so it refused the link like any replica that is behind, and the reason was lost.

**Fix.** A worker notes when a fetch of heads or of staged rows finds no room. For the next 3 s its refusals say so (`Linked::is_full`), and a commit that fails for them gets `53100`.

**Test.** `faults/test_room_on_disks.py`.

**Cost.** One more field in a reply, which earlier builds pass over.

**What failed.** Answering the whole call with an error was dropped on paper: the worker's votes for its other buckets would go with it.
