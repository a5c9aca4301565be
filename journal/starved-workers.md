# A cluster that is starved of CPU

## The problem

Two [fault runs](faults.md) with 600 workers failed on a host that other work kept busy: queries timed out, and under 99.9%
succeeded with one worker down. On an idle host the same seed held. A starved node is late, Berth takes it for failed, and
the recovery is more work.

## Making it happen again

`taskset -c 0-3 scripts/faults run --seed 11 --workers 600 --buckets 8192 --seconds 420 --abandon ''`, on a virtual machine of 8 cores. That is
606 processes on four cores, at a load average of about 250. With all 8 cores the old build held, with queries of up to 41 s. With 96 busy
loops beside it nothing moved at all, 23 requests in 70 s, and we stopped that run and did not try it again.

Each row is one run, and each build has the changes of the row above, and other work besides. Two runs often shared the
machine, on four cores each. A round of faults waits for the cluster to recover, so their number measures that.

| Build | Faults | Answers | Failed with one worker down | Longest | Verdict |
|---|---|---|---|---|---|
| `fc319a9` | 23 | 4,194 | 5 of 2,131 queries | 62 s | **a time-out, and under 99.9%** |
| detours, kept connections, a relay replaced alone, pulls that ask again | 17 | 3,825 | 3 of 2,195 queries, 3 of 222 commits | 60 s | **two time-outs, and under 99.9%** |
| P-256 keys | 62 | 6,264 | none of 2,163 | 44 s | all held |
| late leases, stages that stay | 62 | 6,643 | none of 2,918 queries, 1 of 346 commits | 42 s | **under 99.9% of commits** |
| lapsed leases together; for 720 s | 115 | 10,533 | none of 3,334 | 60 s | **a time-out**, in a storm |
| slow catalog reads; for 510 s | 84 | 7,335 | none of 2,777 | 39 s | all held |

## What it was

- **Handshakes, above all.** A profile had 19% of all CPU time in cryptography, mostly P-384, which is what the certificate
  library makes by default. With P-256 it was 4%. The share understates it: every process gets an equal part of the cores, so the one
  reader that dials 200 holders takes many seconds, and is silent to everyone meanwhile.
- **Leases ended by the worker's own lateness.** One query started its second stage over and over within 22 s, and seven leases
  ran out meanwhile with no coordinator harmed. We took it that the timer fired before the waiting renewals were read, so a worker that
  wakes late now waits one more tick.
- **Each restart chose new readers,** about 200 of them, which dialled every source afresh. A stage now goes back to its workers.
- **Lost outputs were found one at a time.** After a coordinator's leases had lapsed everywhere, each loss cost a restart, and the query gave
  up at the sixteenth. The first loss now gives up all whose leases may have lapsed.
- **A replicated table's first read** has 600 workers dial three holders. A pull gave up if none had answered in 3 s. It now asks again.
- **A catalog read gave up after 5 s by the clock,** though the coordinator had logged no failure of etcd. That was the failed commit.

## The wrong guess

We began with three changes that reading the code suggested, and the second row shows that they alone did nothing for starvation.
They stay because each mends something else.

- **A detour.** A reader whose holder is silent for 0.6 s also asks its coordinator for the page. Before, a few lost links cost a stage each,
  which is how we think shuffles on 600 machines ended in `58000`. In `test_recovery.py`, a shuffle among 12 workers that are all cut off from each
  other failed after 30 s, and the whole test now takes 2 s. It has not been run on 600 machines, and nothing limits how much of a large shuffle
  may pass through a coordinator, only how much at once.
- **A lost relay is replaced alone,** by the other worker at its crossing. In 10,000 simulated clusters that took relays from 118,976 to 114,058, and
  redos from 428,588 to 441,684. Its first form left the complaining reader waiting for ever, which 133 of 4,000 seeds showed at once.
- **A silent connection is kept** while the peer's kernel has acknowledged all that was sent. It had been closed after 2 s, at the price of
  another handshake.

## Traced at a smaller size

The fifth run's time-out was a shuffle in a session that forces direct streams, and was not traced. `--workers 100 --buckets 1400 --seconds 600`, on one core that other work
also wanted, gave one time-out in each of two runs, both in a session that forces four relays and races every share. We traced the second, and five other queries of over 25 s.

None was stuck. One stage took 14 to 23 s by itself, and a lost output made it run twice. The redo was also far wider than the first run: a share avoided the worker that had
run it, so its buckets went to all their other holders. In the one traced query that raced nothing, 21 shares came back as 96, and its reader had to dial them all.

- **An output that is given up only because its lease may have lapsed is made again on the same worker.** With a coordinator paused on 40 workers, that took a join of 92 instances from 298 retries to 87.
- **The coordinator read a result with a fixed patience of 2 s,** and one failure lost all that the holder had. It now waits as long as readers do, and [asks twice](simulation.md).
- Patience grows from a query's admission, and no longer from its arrival, since time in the queue says nothing of the workers.

A third run, with these changes, kept every promise through 92 faults, where the others had got through about 50. The core was not equally contended each time, so that proves little.
A timed-out query was freed in 0.64 s at worst in these runs.

## Still open

The 600-worker run has not been repeated. Sessions that force direct streams or four relays can still take a minute at this load. No run gave a wrong answer, lost a commit or leaked.
