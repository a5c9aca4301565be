# A table came back from a snapshot without its row security

**How it showed.** An outside test of the operator's tools found it at 0.2.0. It had got another layout after the snapshot, was dropped, and had left
the recycle bin.

**Cause.** Its rights were read under its last id, which had no image and was forgotten.

**Fix.** A drop copies the rights to the earlier ids that snapshots have. Those are read once the last id is gone.

**Test.** `tests/test_named_snapshots.py`.

**Cost.** The copy needs feature version 7. A table that was dropped before that has the rights that it had at its change of layout.
