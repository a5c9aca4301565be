# Writes on workers

## The problem

Every row of an `INSERT ... SELECT` went to the coordinator, which checked, encoded and staged it. A trial migration ran at
217,000 rows a second on any cluster, and met its timeout at 65 million rows.

## The design, and what else was weighed

A write is two more stages of its query (`coordinator/src/writing/graph.rs`). Their output is *receipts*, which name staged segments.
None of the other options below was built, so they have no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says which attempts count? | Receipts are rows, so the supervisor's exact cover and its audit decide | A field of the attempt's reply would need a second account of what was accepted, and of what a lost input undoes |
| Waves or a stage? | A stage. A lost input starts all its readers again, so `random()` and unordered limits are safe | Waves need less room, but a delivered one must come out the same again |
| Where are values converted? | Before the shuffle, which carries old keys and new rows as rows of their own | An exchange by the planner would hash a uuid and not its stored text, and send a moved row's tombstone to its new bucket. Either makes workers times buckets segments |
| Which rows skip the shuffle? | Any batch that lies wholly in its driver's own buckets | Proving it in the planner needs the table, which a `CREATE TABLE AS` has yet to make. Going row by row would leave a tiny segment beside each large one |
| How are segments named? | Each attempt gets the upper half of a 64-bit ordinal | Ranges of 32 bits would bound the attempts of a transaction |
| Small or large? | The estimate chooses what is tried first. Workers relay up to 4 MiB to the coordinator, and a coordinator starts again on the workers after 8 MiB | By estimate alone, ten rows could make a transaction large, and change what `ROLLBACK TO` can undo |

A change with `RETURNING` stays on the coordinator, since clients rely on its order. Its statement now has segments of its own in a large
transaction, and so can be undone and run again after a kill.

**A wrong guess:** that nothing else relied on ordinals counting from zero. A replica knew a commit's own link from a merged one by just that, so it kept no
record of a write on workers, and a transaction beside one got a needless `40001`. All tests passed, and it was found by reading. Such a link is now stored with its record.

**Open:** each skew split makes a segment of its own. Forced splits gave 41 segments for 16 buckets. One run on a starved host gave 111, probably for that reason.

## Figures

`bench/run writes`: 1.5 million rows of about 1 KB, 64 buckets, one thread for each worker, one replica, three runs. The host's 32 cores had a load of
25 to 60, so the clock says little. *Paced* is the rows over the busiest worker's CPU time.

| | Workers | Rows a second, thousands | Paced | The coordinator's CPU |
|---|---|---|---|---|
| In place | 1 | 211, 218, 223 | 205, 212, 217 | 1.0% |
| | 8 | 726, 828, 836 | 1,134, 1,166, 1,195 | 0.4% |
| Moved | 1 | 72, 73, 82 | 73, 74, 81 | 1.0% |
| | 8 | 244, 269, 429 | 582, 585, 693 | 0.4% |

The aim was six times the rate. By the clock the medians give 3.8 and 3.7, and paced 5.5 and 7.9. It has not been run on a quiet host. Moving a row
costs more than encoding it: the shuffle carries wide rows through copies and TLS.

## Sealing without encoding twice

A seal *adopts* a sorted segment of one partition that has no deleted row, if it has 8 MiB or is all that its partition gained. Writers cut large partitions apart for that.
Thousands of rows for each CPU second, sealed, with three replicas on four workers. Builds ran in turn, under a load of 75 to 120:

| `--workers 4 --replicas 3 --sealed --scale 0.06 --buckets 32` | Before | With adoption |
|---|---|---|
| A load through a coordinator | 53, 40, 60 | 62, 50, 69 |
| `INSERT ... SELECT`, in place | 78, 89, 87 | 89, 63, 101 |
| The same, moved | 57, 51, 52 | 67, 57, 80 |

Counting bytes without a branch, looking for zero bytes in whole buffers, and smaller stripes were measured only together: the load went from 60, 55 and 54 to 63, 57 and 66.
With 3 million rows in 56 buckets, one run each, all of it gave only 57 to 58. The aim of 80 is missed. That profile is flat: 31% encoding on the coordinator, 17% reading and
converting its input, 17% seals, and 25% the workers' blocking pool, where each replica builds indexes and verifies what it stores.

## Dropping partitions

Every bucket gets one segment with the partitions' bounds, applied as an expiry is. A blind drop would lose a row that was committed while an `INSERT OVERWRITE` read
the partition. Locking the table would fail beside any feed. So replicas check the commits since the read for those times alone. No record lists the rows that
were only appended to a table without a key, so there they count the partitions' live rows at both heads.
