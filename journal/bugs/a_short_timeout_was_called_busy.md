# A timeout of 15 ms was called "busy"

**How it showed.** In `test_an_upgrade_and_its_rollback_fail_no_statement`, the impatient client once got `53000` where it expects `57014`.

**Cause.** A query that is still waiting at nine tenths of its timeout is refused as busy, whether it waits for admission or for an identical query. 13 ms of waiting show no such thing. Which wait it was is not known.

**Fix.** A statement with a timeout of under 100 ms is left to that timeout. The test is unchanged, and shows this only by chance.
