# One neighbour's memory failed a result that was under way, or a long request

**How it showed.** Its developer found it, while checking what [the fix for merges](merges_are_charged_to_nobody.md) had left. One user held cursors and prepared statements, within its half of a coordinator of 256 MiB.
Another, who had one cursor open, got `53000` at once for its later rows, for a text of 1 MiB and for a parameter as long.

**Cause.** The only way to wait was to start the query anew. That cannot be done after its first rows, or before its text is read.

**Fix.** These charges now wait where they are, for up to 20 s (`coordinator/src/client_memory.rs`). A page or a reply that has already arrived is owed, and its query takes no further step until that is settled.

**Test.** `faults/test_hostile_clients.py` has the three cases. Its hoarders now stop just short of a full coordinator, since they too would wait there.

**Cost.** Whoever waits keeps what it holds, and one page or reply that is not counted. A wait for the text of a request, or in a reply over HTTP, does not hear a cancel or a disconnect.

**Left.** The rows of a load, parameters through Flight SQL, `PREPARE`, what a large transaction keeps, and the copies of a large plan for later waves. They are charged where nothing can wait. The README lists them.
