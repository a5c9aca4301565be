# Pages for a paused reader outlived their queries

**How it showed.** A coordinator was paused while it read a result. 20 s later its queries were long gone, and the worker still counted 38 MiB in transit.

**Cause.** A page is held until it is written, and only twelve minutes of silence or more ended a connection. Each reader that was paused or cut off could keep 32 MiB, or twice
a long row, from other queries.

**Fix.** A connection with pages unsent is closed once it has taken no byte for 8 s.

**Test.** `test_pages_for_a_paused_reader_are_freed` in `faults/test_memory_on_the_way.py`.

**Cost.** The other calls of that connection fail too, as when it breaks.
