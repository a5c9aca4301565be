# A load was confirmed as the repeat of one that a restore had undone

**How it showed.** A labelled load stayed open while its twin committed, and the table was restored to before that. Its `COMMIT` succeeded, and the table lacked the rows. An outside check of clients' records gave the lead.

**Cause.** Whether a label is undone was asked at the `COPY`. The commit asked again only of the tables that it had written, and the restore had replaced that one.

**Fix.** The commit also asks whichever table now has the name, and gets `40001` if a later commit of its label is undone there.

At first it asked its coordinator's cached catalog, and an outside test lost the load again by restoring on another coordinator. A repeat now reads the newest version before it is confirmed.

**Test.** `tests/test_loads_and_copies.py`, with the twin before and after the `COPY`.

**Cost.** One lookup for each labelled commit, and one read of the catalog for each repeat.
