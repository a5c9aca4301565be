# Under `berth.as_of`, the query history was of neither the snapshot's time nor the present

**Who found it.** A reproduction from outside, after reading when images are made.

**How it showed.** After `TRUNCATE system.query_history`, or a change of its layout, a snapshot showed the rows that it had at that moment.

**Cause.** A system table gets no image while it is visible, but did get one when it was replaced.

**Fix.** Reading as of a snapshot passes over the images of system tables. That also covers those which are stored already. Not making them would have changed what the log means, and so needed a feature version.

**Test.** `test_a_snapshot_shows_the_present_history_after_it_has_been_replaced`.

**Cost.** None. The replaced rows stay on disk as long as the snapshot, as before.
