# A rotten etcd key and its copy outvoted the sound member

**How it showed.** One member had one rotten byte in the key `tip`, and another had lost its disk. The empty one copied the rotten one. The third,
which was sound, found two hashes against its own and replaced its database. All three were then healthy, and no coordinator could start.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** When hashes differed, a member was believed if its values passed their checksums. No checksum covers a key, so the rotten member was believed, and the
majority decided.

**Fix.** A member is believed only if its catalog is *whole* (`catalog/src/audit.rs`): the checkpoint, every entry after it under its own version, their chunks,
and a tip that is the end of that chain. It must also be as new as any other member's. No number of votes makes such a member give way to one that is not.
A member that has made fewer revisions of the same log now counts as dissenting; before, it only failed to answer.

**Test.** `test_an_empty_member_does_not_keep_a_damaged_copy` in `tests/test_etcd_damage.py`, with a rotten tip and with rotten keys of the log. The unit test in
`audit.rs` flips a bit in every byte of every key.

**Cost.** A member that finds a dissenter reads that one's catalog twice, where it read it once. No format changed.

**What failed.** On paper, two other ways. A checksum over the key changes the bytes that guards compare, so the build before could not share the catalog in a
rolling upgrade. Not counting a fresh copy's vote leaves one word against another, so the members would wait for an operator, also for rot in a key that
nothing reads. A copy can still win a vote, but only among members that all have the whole catalog.
