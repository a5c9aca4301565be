# Edits did not ask for the feature version

**How it showed.** Found by reading: in a cluster of feature version 1, a schema, a plain view or a new column type was written at
once, and the earlier build could not read the catalog.

**Cause.** Each feature had to remember to ask, and only roles did.

**Fix.** `catalog/src/features.rs` names the version of every kind of edit, and each append asks it. A replay does not.

**Test.** `crates/catalog/tests/stores.rs`: `an_edit_waits_for_the_feature_version_that_it_needs`.

**Cost.** None.
