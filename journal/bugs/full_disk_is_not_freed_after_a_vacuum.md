# A full disk was not freed after `DELETE` and `VACUUM`

**How it showed.** In one run of CI, `test_deleting_rows_frees_disks_that_a_load_has_filled[1]` failed. A load had filled three disks of 48 MiB with one bucket, and two thirds of its rows were deleted.
`VACUUM` returned, and 60 s later at least one worker still had under 28 MiB free. No node logged an error.

**How it was caught.** 80 runs of its steps, all at once, did not show it. On a machine with a load average over 200, one of 35 runs at 069de347 did, and its disks were listed.
One worker was `lagging`, with 10 MiB free. It had 23 MiB of older sealed files, 11 MiB of packs, and 3 of the 7 MiB of the purge's seal.

**Cause.** A seal may take the reserve, because the tail under it goes as soon as the watermark has passed. For those seconds the worker refuses rows, and if its peers take them it falls behind.
But the tail went only when the worker compacted at the watermark's very head, and the watermark moves in steps: the next one was a head that it lacked. A replica that lacks its head collected only commits that had lost.
So it kept its rows twice, had no room for the purge's seal, and could not catch up without that. Nothing would have ended it but more disk, or the table's drop.

**Fix.** `Store::collect_lagging` learns the watermark's height from the peers' proofs, and drops what lies below the replica's last seal at or under that height.
No version before the watermark is read, and the seal has all of those commits' rows, so no copy goes that a quorum counted on. Snapshots' heads are held first.

| Weighed | Why not |
|---|---|
| Give a lagging replica up, and fetch it anew | It may have one of only two copies of a commit |
| Keep a reserve for two seals | It takes a third of the room for rows, and a third seal brings the same state back |
| Let `VACUUM` wait for every replica | It would wait for ever, and free nothing |

**A second way, found by reading.** Installation passes over a replica that lacks the seal's base, and tried again only if repair had called something lagging by then. The two look at the disk side by side.
If installation ended first, the base then came without the seal, and the catalog changed no more, the old rows stayed. Installation now looks for itself.
`peers/late_seals.rs` has those steps. Without the fix it passed in 12 clusters of 12, and failed once repair was held back by 30 ms. With the fix it passed even at 200 ms.

**Wrong guesses.** An automatic snapshot: the first is taken after an hour. A pack that waits for a query: there was none.

**Test.** `test_a_full_worker_that_falls_behind_frees_the_tail_under_its_seal` holds the watermark with a reader, and so reaches that state every time. `crates/storage/tests/unreadable.rs` has what must stay.
With the first fix, about 100 runs of the original steps held while one worker was paused at random. So did about 40 at 069de347, so those show little.
