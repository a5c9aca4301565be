# Purging

## The problem

A customer asks to be erased. A delete only sets a bit, and a seal rewrites a file once a fifth of it is deleted, which for an old partition is never. The row
may also be in a pack that is not worth rewriting, in a read replica that nobody seals, and in the files of versions that are still read.

## By table, and by the clock

The catalog keeps one time for each table: that of the first commit since the last purge that may have deleted rows. `purge-after` later, or on `VACUUM`, every
bucket owes a seal that keeps no deleted row. A time for each file would spread the work better, but the catalog holds no list of files, and
it is the catalog that must know when the last bucket is done. A file without deleted rows is not rewritten, so a purge of a table with one erased customer
writes only that customer's files, and the tails.

When the last such seal is published, the table's count of purges rises. A worker that hears of it waits until its own replicas stand on those seals, drops its read
replicas of the table, and rewrites all its packs. It does not track which packs held deleted rows: they hold only tails and small files, and
tracking would be one more thing to get wrong. It stores nothing of this, so after a restart it sweeps once more.

The default of seven days is a guess. It leaves three weeks of the month that laws commonly allow for backups to age out, and a feed that changes rows of every
age then rewrites its table once a week. That cost was not measured at any size that matters.

## The test

`test_keys.py` searches every file of every worker for the deleted text. Its first version could not have failed: zstd's entropy coding hid the random letters
even while they were there. An assertion that the text is first found on three disks caught that, and the text now has bytes that do not compress.
In one run on a busy host the whole test took 9 s with `VACUUM`, and 29 s with `purge-after` at 3 s.

## On nearly full disks

Repeating the tests of full disks found three faults, which one run seldom shows.

| Fault | Change | Runs that failed before |
|---|---|---|
| A worker rewrote packs for room while a scan held the old ones open, so it freed nothing and filled the disk | It waits until no query holds their garbage | 6 of 6, in a test made for it |
| Seals that found no room all rested for 30 s together, though the first to be published had made room | They try again soon after one is published | 2 of 14 |
| Eight builders at once filled each voter with its own candidates, so none could be copied | A nearly full disk builds one seal at a time | 3 of 27 |

With all three changes, 54 of 54 runs passed.
