# Rotten links and manifests were never found while a worker ran

**How it showed.** One bit of a manifest rotted on each worker, and a whole scrub passed. After a restart the table was gone.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The scrub read only segments. A running worker has the links in memory, so their damage added up unseen over the replicas.

**Fix.** A scrub first walks the frames of every pack. If a listing fails its checksum, all that the index needs of that pack is written again
at once, even if the pack is set aside and must stay. Gaps that were there at start-up are passed over, since the index has nothing from them.

**Test.** `crates/storage/tests/unreadable.rs` flips each byte of a listing in turn, scrubs, and restarts.

**Cost.** A scrub reads one more block for each frame, out of the same allowance.
