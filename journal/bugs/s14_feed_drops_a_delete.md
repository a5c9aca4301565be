# A feed's delete was dropped for an upsert that came late

**How it showed.** One `COPY` with a key's delete and then an upsert left the old row in place, if the replicas knew of a newer delete.
In two commits the row went.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** `feed::reduce` kept one change for each key. The writer cannot know whether that upsert is late.

**Fix.** In a table with versions it also keeps each key's greatest delete, which takes effect before the upsert.

**Test.** `test_changes_come_to_the_same_in_one_copy_as_one_by_one` in `tests/test_keys.py`, against a model.

**Cost.** One more tombstone for a key that is deleted and upserted in one batch.
