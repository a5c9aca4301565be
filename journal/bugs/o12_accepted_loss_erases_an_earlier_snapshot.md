# Accepting a loss erased an earlier snapshot

**How it showed.** An outside test of the operator's tools found it at 0.2.0. The catalog went back to between a snapshot and a `DELETE`. The table
stayed empty, and the snapshot gave `58000`.

**Cause.** At that version the snapshot has no image, so nothing named the held head but the bucket itself. Workers looked for that only in their
chains, and collected its link.

**Fix.** A held link stays while it is the bucket's head and nothing else proves that. `Store::reinstate` makes a chain of it again. The link does not
tell its base, so that comes from the catalog's seals.

**Test.** `tests/faults/test_snapshot_repair.py`, with and without a tail.

**Cost.** None.
