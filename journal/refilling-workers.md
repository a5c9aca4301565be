# Placement beside a worker that refills

## The problem

An empty worker stayed its buckets' home, and refused nearly all that it was sent. Each refusal became further attempts on the other voters, so pages were slower than while it was dead.

## Options

| Option | For | Against |
|---|---|---|
| **One flag in each reply's load, which makes the worker a last resort** | Costs nothing, and the first refusal tells the coordinator | It serves nothing until it has everything |
| The set of replicas that it lacks | It serves each bucket as soon as that is there | Homes would move with every bucket that arrives, and a summary is of all the buckets that a worker was given. Every fragment would miss throughout |
| Set the flag whenever any replica lags | Simpler | A worker lags for a moment after each commit that it missed, and for good if no peer has a replica |

The flag is set while replicas lag, if the worker has not caught up since it started or its last pass of repair ran out of time while rows were coming.
In `tests/test_which_copy_is_read.py` it refused 9 queries before.
