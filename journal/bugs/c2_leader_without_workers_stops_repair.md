# A leader that reached no worker stopped all upkeep

**How it showed.** The coordinator whose name sorts first was cut off from the workers, but not from etcd. Nothing was replaced, drained or sealed, and it was healthy.
Cut off from one worker, it moved all buckets off that one.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The leader was chosen by name alone, and judged workers by its own probes alone.

**Fix.** Every coordinator probes, and its session lists the workers that it misses. The one that misses fewest leads, and one whose catalog is not trusted comes
last. A worker is given up only if all miss it. A coordinator that misses most workers, while another does not, is not healthy. Two leaders stay harmless, since the catalog checks each change.

**Test.** `faults/test_repair.py`; `leader.rs` and `failure_detector.rs`.

**Cost.** Each coordinator calls each worker at least every 5 s, which is also the longest that a probe waits. The lead may change hands for a moment when a worker
dies. A session has a new last field. Earlier builds pass it over and lead by name, so one of them that sorts first is left to lead.

**What failed.** A flag for "reaches most workers" was dropped on paper: a leader that misses two of six workers could still replace nobody. A coordinator that is the only
one stays healthy without workers, since clients have no better one.
