# Packs of garbage waited a minute for a seal that could not free them

**How it showed.** A developer, while mending the erasure of dropped tables, saw `test_a_snapshot_keeps_no_later_rows_of_a_table_without_a_key` fail in about half of its runs, with and without that change.
14 MB of garbage stayed for just about the 60 s that the test allows.

**Cause.** A pack whose live bytes are mostly of replicas that are being sealed waits up to 60 s, so that they need not be copied. An old pin makes a replica look so, and a few kilobytes then kept whole packs.

**Fix.** A pack with less than 64 KiB of live bytes does not wait (`storage/src/reclaim.rs`).

**Test.** That one, in `faults/test_room_on_disks.py`, unchanged. It takes under 25 s, where it mostly took over 60.

**Cost.** Up to 64 KiB more are copied for such a pack, with a sync.

**What failed.** No test fails every time without the fix, since the seals' timing decides what the packs hold.
