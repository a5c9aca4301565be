# Repair by byte range

## The problem

A replica that lagged, or had lost its disk, asked one peer for whole segments, under a fixed cap on the rate. That suited buckets of a
thousand rows. The user's worker holds 4.5 TB, and one bad block in a file of 100 MB meant fetching all of it from a peer whose own copy had to be flawless.

## What we do

[Sealed files](sealing.md) are the same bytes on every replica, so any range of one can come from any peer (`replication/src/download.rs`).

- Each range of 1 MiB goes to the voter that is sending fewest. A slow peer gets less, and a paused one costs one timeout.
- A finished file is checked against its name, which is its hash, and is kept. A restart therefore loses only the four files in flight.
- A file that fails its hash has its blocks' checksums read, and only the bad ranges are fetched again, from one peer after another. So a file
  is recovered even if all three copies are damaged, in different places. `tests/test_sealing.py` does that to a cluster.
- An idle worker has no cap. The peer reads in the background of its disk's queue, and the receiver leaves its disk half of the time while queries wait for it.

## What was set aside

By argument, and not by measurement:

| Option | Why not |
|---|---|
| A higher cap | Any one number is too low for an idle disk or too high for a busy one. |
| Remembering the ranges of a file that is half fetched | It would save at most four files at a restart, and needs a record that must itself survive one. |
| Sharing files out among the peers, and not ranges | The slowest peer's last file would set the time, and damage on every replica could not be mended. |
