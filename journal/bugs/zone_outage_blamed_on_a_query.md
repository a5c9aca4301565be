# A query was taken for the killer of a zone's workers

**How it showed.** A zone's two workers were killed together, and one query of 982 got `58000`, "two workers died". With 1.5 s between the kills it showed every time.

**Cause.** Any second death counted against a query while the first worker was away, unless it came in the same zone within a second and its attempt had been sent before the first.
A retry, or a later stage, that went to the dying zone was enough.

**Fix.** The second death must meet the same partition of the same fragment as the first, and in another zone. Work that has met a death keeps out of that zone if it can, so a killer still
shows itself with its first retry. Where only one zone is up, any other worker counts.

**Test.** `faults/test_costly_queries.py`; the simulation's `--stress zone`. The audit now excuses only two faults at once: not four deaths in turn, nor one after a lost worker was replaced.

**Cost.** A killer whose first attempts die one after another is stopped by the death of a retry, and no longer by that of a sibling. A killer whose replicas all lie in one of several zones may take all three.

**Left.** Four kills in turn that each hit the one worker with some unfinished partition still end its query. From outside they are just what a killer does.

**Second reading.** `looked_like_a_killer` in `tests/audit/verdict.py` is stricter than it was: it excuses some of the errors that it did, and no other.

**Tried since.** A query whose one row took a worker past a limit at which it was killed, in a scan, a wave, a range, and a shuffle by a key or by lot, ended two workers, with three zones, two, or one of the default name.
One for which every row of two buckets did so ended three or four. A killer that a shuffle by lot moves is noticed only if the two workers had some partition in common, which is less likely the wider the stage.
