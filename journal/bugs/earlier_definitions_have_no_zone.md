# An earlier build's view or default is read in each reader's zone

**How it shows.** `DEFAULT '2024-01-01 09:00'`, made by a build up to 33dacdf, stores another instant for a writer in Tokyo than for one in UTC.

**Cause.** PostgreSQL reads the constant in its creator's zone, and those builds did not store that. At fcc8f3c and 33dacdf, a `PlainView` has only its SQL and what its names meant, and a
`Column` has only its default's text. A backup has the same fields. So one definition, made in two zones, left the same bytes, and no reading of them is right for both.
A materialized view has always had its zone, and is not affected.

**Fix.** `FINISH UPGRADE` and `RESTORE` write the offset of their own session's zone, as a script would get it. Until then the constant is in UTC, for every reader and in a dump.

**What was set aside.** UTC for good: where everybody works in one other zone, the answers were right, and would all become wrong. The zones of the cluster's materialized views, or the value that `ADD COLUMN` gave
to old rows: few definitions have either, another user or a later `SET DEFAULT` makes them mislead, and nobody could foresee the outcome. Whoever upgrades knows more.

**The trap.** In those builds `date_trunc('month', day) = '2024-03-01'` compared local times. It now compares instants, and was right only because both sides took the reader's zone. Fixing the constant alone would lose
its rows in every other zone. The build that made instants of dates also wrote offsets, so a constant without one shows the definition's age, and it is bound again with local dates.

**Test.** `test_an_earlier_definition_means_the_same_to_all`, and `test_an_instant_without_an_offset_gets_the_zone_of_its_conversion`.
