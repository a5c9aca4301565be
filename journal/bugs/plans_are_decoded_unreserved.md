# A plan was decoded before it had memory

**How it showed.** One `NOT IN` of 400,000 numbers killed a worker that was allowed 336 MiB. Sixteen of 300,000 took one that was allowed 544 MiB to 550.

**Cause.** Decoding takes about 1 KiB for each item of a list, a hundred times its encoding. Only what the plan kept was counted, and only afterwards, while any thread
could be decoding.

**Fix.** The protobuf messages of a plan of over 64 KiB are counted on the wire, and 512 bytes for each are reserved until it is decoded.
Plans that must wait for that take turns, and the first may have all of the worker.

**Test.** `test_a_plan_is_reserved_before_it_is_decoded` in `faults/test_memory_on_the_way.py`.

**Cost.** Such a plan is read twice. A list that needs more than a worker's `memory` gets `53200`: with 64 MiB, one of about 90,000 items.
