# A view that fcc8f3c made lost rows after `pg_dump` and a restore, outside UTC

**How it showed.** `WHERE date_trunc('month', day) = '2024-03-01'` found no rows in Oslo once it was restored, and such outputs became instants. A
tester of operations found it.

**Cause.** `date_trunc` of a date now gives an instant. The old text has no offset, so the restoring session wrote its own into it, which is UTC's.
And the cast that keeps an old view's outputs local times was not in the dump.

**Fix.** For a dump, a planner analyses the view. Each constant that is an instant without an offset, which only an old view has, is cast from a `TIMESTAMP`,
and each output that its readers get as one is cast to it. The first try left the constant a `TIMESTAMP`, which chose another `date_bin`.
The restored view is then still read in each reader's zone. A constant that is written
`TIMESTAMPTZ '...'`, and a default's, are still restored as of UTC.

**Test.** `test_old_views_give_the_same_in_every_zone_after_a_dump`.

**Cost.** A dump takes one more job of a planner for each view.
