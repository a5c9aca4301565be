# etcd from the middle of a repair stopped running coordinators

**How it showed.** An outside test restored etcd to a snapshot that was taken during a repair. All statements got `58000` until the coordinator restarted. Nothing was lost, and no release has it.

**Cause.** The restored claim was later than the restored term, so it passed for a repair under way. A coordinator outbids only rivals that are later than the term it knows, and this one was earlier.

**Fix.** A claim that is no later than the term which this coordinator has published counts as finished. That decides only who tries a repair, and not what the repair needs.

**Test.** `test_restored_beginnings.py`.

**Cost.** No further round trip, and no change of format.
