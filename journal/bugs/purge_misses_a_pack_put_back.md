# No purge erased a pack that was put back

**How it showed.** It was known from reading the code. A pack that an operator put back under a running worker kept its deleted rows until a restart.

**Cause.** The worker copies from such a pack what it lacks, but never lists it.

**Fix.** At each purge it looks for packs that it does not list, and sets them aside. So they go only once it lacks nothing. Another worker's pack, or one of a later format, stays.

**Elsewhere.** A sealed file that was put back, and that no link listed any more, was found only at the next start. A purge now lists those too, and they go by the same rules as after a start.

**Test.** `tests/faults/test_files_put_back.py`.

**Cost.** One listing of the folder for each purge.
