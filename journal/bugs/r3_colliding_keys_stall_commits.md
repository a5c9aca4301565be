# Chosen keys stopped all keyed writes, and a check could not be cancelled

**How it showed.** Two COPYs of 500,000 chosen bigints kept a worker busy for minutes after their timeouts. One row for another table failed meanwhile.
The check of an ordinary load of 50 million keys also went on long after its cancel.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A change's keys went into a table by the bucket hash, which can be inverted. It also takes a decimal for its nearest double, so wide decimals collided
with nobody choosing them. A check ran to its end on a blocking thread, and held one of the worker's few turns for all that time.

**Fix.** The table has a hash of its own, which mixes every bit of a key with a seed that each process draws. Between segments, a check lets waiting ones go first
if it has had its turn for half a second, and stops if its call is gone or its coordinator has sent `StopChecks`. The coordinator does so whenever a commit ends
without being made. The fence would not do for that, since one idle transaction holds it back.

**Test.** `tests/faults/test_chosen_input.py`: colliding bigints and decimals, and two large loads beside a small one and an idle transaction.

**Cost.** One new call, which the build before declines. A check cannot stop inside one segment. Deriving the bitmaps of a commit that was made cannot be stopped,
since the replica needs them.

The table in which a coordinator reduces a feed to one change for each key is seeded too.
