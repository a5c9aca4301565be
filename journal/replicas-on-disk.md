# Replicas on disk

## The problem

A worker must prove that it holds exactly the version that a query names, after any crash, on a disk that may be
old, empty or rotten. And nothing costly may happen once for each bucket: with 4 workers, loading the freight data
left 82,110 segments on one of them, and a commit of 100 rows adds about 140 more.

## What we built

**Links and segments are immutable facts.** A link says "the rows at this head are those at its parent, and these
segments". A head is readable only if its chain reaches the empty head with every segment present. So any subset of
the facts is safe: losing one makes a head unreadable, never wrong. That removed most of what a store needs. There
is no manifest to swap, no record of deletion (garbage that returns after a restart is collected again), and one
repair for lagging, wiped, rolled-back and damaged replicas alike.

**All replicas share a few append-only packs**, so a commit is one write and one sync on each worker. A pack that is
more than half garbage is rewritten. A file for each segment, and an embedded database for the links, were turned
down on paper and not measured: the first syncs once for each bucket, and the second makes one flipped byte cost
the whole worker.

**A link is readable before its sync ends**, and acknowledged after. Otherwise the slowest replica's disk would
delay every query that follows a commit.

**A segment is named by its rows, not its bytes.** Its id comes from its commit, and a merged segment's id is the sum
of its sources'. Repair asks a peer for the chain, and fetches only the ids that it lacks. So a worker that was away
while its peers compacted copies the small merged segments, and not the bucket.

**Compaction** folds all links up to the floor into one, and [those up to the head](wide-commits.md) too. It merges a segment only with smaller ones that add a third
to it, so a trickle does not rewrite a large segment again and again. A merge holds 32 MB at most.

## Encodings

Snappy took 22% of a profile of encoding, compacting and decoding. One run of each, side by side on a busy host, with
`examples/scan.rs` (nine columns, 102 bytes a row as Arrow; 256 buckets of 24,000 rows, in four flushes). Times are
for one bucket:

| Integers | Text and floats | Row groups | Bytes a row | Compact | Cold read of 30 days in 730 |
|---|---|---|---|---|---|
| plain, Snappy (until 5261b5e) | Snappy | 32,768 rows | 31.5 | 10.6 ms | 928 us |
| delta | Snappy | 32,768 rows | 24.0 | 7.9 ms | 652 us |
| delta | LZ4 | 32,768 rows | 23.9 | 8.0 ms | 745 us |
| **delta** | **Snappy** | **an eighth, 4,096 to 65,536** | 24.0 | 8.7 ms | 241 us |

We expected LZ4 to win. It did not, and with 1,200 rows a bucket it was clearly slower: 856 us against 610 us to
compact.

## What the tests catch

`tests/model.rs` runs commits, lost swaps, aborts, stale assignments, power losses and flipped bytes against a model.
It passed at its first run, which proved little, so we planted six bugs. It caught five: no checksum on a read, links
left behind in a rewritten pack, links and segments collected while their commit could still win, and a missing parent
taken for an empty one. It missed the sixth: not checking a pack's unsynced tail at start-up, which lets a link be
acknowledged on top of a torn segment. The model asked only for heads whose every ancestor it had seen acknowledged.
It now asks for every acknowledged head, and catches that too.

## Measured on a cluster

With 4 workers at scale 1, one worker holds 20,482 replicas. It restarted in about a second, and had decoded all of
them into its cache after 3.2 s of CPU. Compacting a load of 51 million rows took it from 82,110 segments to
22,342 within 20 s, beside running queries.

## Limits

These were before [sealing](sealing.md), which has replaced all merges but those of a short tail.

- Compaction competes with the queries that follow a load.
- Large segments are never merged with each other, so their ranges overlap if the rows did not arrive in order.
- Every assignment lists all of a worker's replicas, and upkeep walks them all.
- A worker that holds a replicated table as a guest fetches each commit when a query first needs it.
