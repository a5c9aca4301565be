# The catalog does not grow with a long read

## The problem

Workers compact up to each bucket's head at the floor. To know those heads whenever the floor rose, a snapshot kept every commit
since the floor, and each checkpoint wrote them all again. So one open cursor made etcd grow with the square of its age. A check
from outside found 954 MiB after 9,769 commits, and commits that failed for good at a quota of 1 GiB.

## Options

The first three were weighed by reading, and not built.

| Option | Why not, or why |
|---|---|
| End a query whose pin is too old | It narrows a promise to fit a bug |
| Leave the commits out of checkpoints, and keep the log back to the floor | Linear instead of square, but still without a bound |
| Keep only the heads at pinned versions | The fold would have to know the pins, which are not in the log |
| **Keep at most 32 spans of commits for each table, each with only the heads at its end** | The floor's heads may be those of a slightly earlier version, which costs workers a few links and is never wrong |

When there are too many spans, the two shortest neighbours merge. Three more things grew, or were larger than they had to be:

- **Dropped tables** stayed until the floor had passed them, so refreshes under a long query piled up, on the workers' disks too.
  A coordinator now also reports the longest gaps between its pins, and a table that came and went within a gap is forgotten.
- **A commit's sketches** took 512 bytes for each column, even for one row. A commit now keeps only the registers that raise the
  table's sketch, and changes and checkpoints are compressed.
- **The cursor's pin** was not needed at all. The result is whole on a worker before its first row is sent, so the pin now ends there.

## Measured

Three workers, two coordinators and three etcd members in memory-backed folders, on a 32-core host that other work kept at a load of
30 to 130. A cursor over a million rows fetched one row every 20 s, while commits of one row of 20 random `BIGINT`s came at 100 to 200 a
second. Sizes are in MiB, at the end of each run: etcd's largest database file, and the largest resident memory of each role.

| Build | Commits | Time | etcd | Coordinator | Worker | The cursor's rows |
|---|---|---|---|---|---|---|
| 5970c6f | 15,000 | 144 s | 1,065 | 746 | 432 | right |
| Spans, with the cursor still pinning | about 322,000 | 1,907 s | 89 | 76 | 1,505 | not checked |
| Spans, and the pin ends with the query | 47,797 | 450 s | 35 | 142 | 315 | right |

In the second run etcd reached 86 MiB after 600 s, when its own compaction sets in, and stayed at 89 from 1,000 s on. It was meant to reach 360,000
commits, but another program exhausted the host's memory, etcd stalled for 10 s, and the script ended at the first `58000`.

We had taken the catalog for the whole problem. That run showed that workers grow too, by about 4 KiB for each commit, since they keep every link above
the floor. Ending the cursor's pin mends that for cursors: in the third run a worker had 1,604 links at most. A query that really runs
for an hour still makes workers keep them.

`crates/catalog/tests/fold.rs` folds 360,000 commits over a floor that stands still, and fails if the snapshot grows.

## Formats

Values were bare postcard, which stores fields by position: another build's value could fail to parse, or worse, parse. Each now begins
with a marker and the number of its format. A short magic number would not do, since old values begin with a number that may be
anything. Ten bytes of `ff` are no number that postcard can read, so an old value is never taken for a new one, and an old build
fails on a new one.

The swap compares the tip's bytes, so a build rewrites an old tip when it opens the catalog, after it has read all the rest.
From then on older builds cannot append. The embedded catalog used to delete the last run's sessions before it had read anything; it now reads first.

Format 2 was still positional, so each new field of a table meant a new format and another frozen copy of every type above it. Keys, partitions,
indexes and views all add fields. Format 3 stores changes and snapshots as MessagePack with the fields' names, where a missing field takes
its default. Earlier values are read into one frozen set of types, and passed to today's by name, so there is no conversion to keep up.
Protocol Buffers would also have tagged the fields, but with a second, generated set of types to convert from and to.
