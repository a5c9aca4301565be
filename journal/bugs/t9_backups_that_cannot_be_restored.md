# Finished backups could not be restored

**How it showed.** A view that was replaced by one with two columns of one name failed every whole restore with `42P16`. And one rotten
byte in a shared file spoiled every later backup in that place, each of which reported success.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** `CREATE OR REPLACE VIEW` skipped the checks of columns, which a restore then applied. A backup trusted a file's name and
size.

**Fix.** A replaced view is checked as a new one is. A restore only places a saved definition, and does not judge it. If its
`colocate_with` now means other buckets, it gets its own, with a notice. A backup reads every file that it reuses, and writes a damaged
one again.

**Test.** `tests/test_restore.py`, with a backup that fcc8f3c wrote.

**Cost.** An incremental backup reads as many bytes from the place as it has in all, though it writes as few as before.
