# A repeated load stored nothing in the copy of a restored table

**How it showed.** A table was restored, and then copied as the manual says, to give it a key. The repeats of its undone loads succeeded with no rows. An outside test of the operator's tools found it.

**Cause.** A [lineage](../lineage-of-restored-tables.md) passed to a new table only by `TRUNCATE`, a change of layout or a reload.

**Fix.** A table that takes the name of a restored one, and was written since that restore, inherits its gaps as doubts. Its rows may be from anywhere, so a repeat gets `42710`.

**What failed.** The first fix was sure of a table that was empty, or whose commit had locked the old one, and inherited from any table that had ever had the name.
An outside test of it doubled loads in five ways: a safety copy is put back just as a copy is made, and names such as `fresh` serve many tables.

**What is left.** Nothing passes if an earlier commit has renamed or purged the old table. That case is expected to fail.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** Once anything has been restored, each new table's name is compared with those of the dropped tables.
