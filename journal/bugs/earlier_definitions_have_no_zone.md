# An earlier build's view or default is read in each reader's zone

**How it shows.** `DEFAULT '2024-01-01 09:00'`, made by a build up to 33dacdf, stores another instant for a writer in Tokyo than for one in UTC.

**Why no fix is possible.** PostgreSQL reads the constant in its creator's zone, and those builds did not store that. At fcc8f3c and 33dacdf, a `PlainView` has only its SQL and what its names meant, and a
`Column` has only its default's text. A backup has the same fields. So one definition, made in two zones, left the same bytes, and no reading of them is right for both.
A materialized view has always had its zone, and is not affected.

**What was set aside.** Reading all in UTC would make readers agree. But where everybody works in one other zone, the answers are right today, and would all become wrong.

**Test.** `test_an_earlier_definition_means_the_same_to_all`, in `tests/sql/test_declared_types.py`, is expected to fail. Making the definition again mends it.
