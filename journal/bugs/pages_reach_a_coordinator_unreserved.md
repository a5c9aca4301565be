# A long row reached a coordinator before it had room

**How it showed.** With 512 MiB allowed, three results with rows of 190 MB among short ones took a coordinator to 1,028. With 416 allowed, shuffles of rows of 58 MB between
workers that could not reach each other took it to 436.

**Cause.** A result's page was charged by its output's mean, and by its own size only once it had come. Pages of proxy fetches were counted by number alone, 256 at once.

**Fix.** The coordinator names its room, as a worker does. Of a page that is over 3 MiB larger it is told the size, and it charges that and asks again when the page is next.
A proxy fetch reserves twice its reader's room as memory in transit, until its reply is written. With nothing spare, those go one at a time.

**Test.** `test_long_rows_among_short_ones` and `test_long_rows_that_pass_through_a_coordinator` in `faults/test_memory_on_the_way.py`. The cases above peak at 46 and 130 MiB.

**Cost.** Such a page is made twice. A row of more than half of a coordinator's `memory` cannot pass through it, so its query fails while its workers are cut off from each other.
