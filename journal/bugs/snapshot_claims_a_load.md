# A snapshot was taken to hold a load that it lacked

**How it showed.** After a restore from a snapshot that was made beside loads, some repeats stored nothing: in 15 snapshots of 40. An outside check of the clients' record found it.

**Cause.** Versions were compared, but a snapshot shares its version with the later commits of its batch, and with the commit that asks for it.

**Fix.** A snapshot notes how many labels there have been, and a [lineage](../lineage-of-restored-tables.md) goes by that count.

**Test.** `tests/test_loads_and_restores.py`. A test of the race itself passed without the fix, and was dropped: the commit that asks for a snapshot shows it every time.

**Cost.** A snapshot from before feature version 7 still goes by its version.
