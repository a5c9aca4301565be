# A restore during an upgrade brought what 0.1.0 cannot read

**How it showed.** Halfway through an upgrade, a table of a 0.2.0 backup was restored. 0.1.0 passed over its policy. With a plain `NUMERIC` it called the catalog damaged, and could not start again.
An outside test of the operator's tools found it at c10d57bf.

**Cause.** Each statement kept to the cluster's feature version by itself, and a restore takes its definitions from a file.

**Fix.** The catalog works out the version that a definition and an access list need, and checks it before it appends a draft, an alteration or a restored list. The match names every type, so a new one cannot be added without its version. It covers `bpchar`, grants on columns, and resolved views and defaults too.

**Test.** `tests/faults/test_restore_in_an_upgrade.py`.

**Cost.** Such a table is restored only after `FINISH UPGRADE`.
