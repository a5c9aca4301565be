# A day that its zone skipped kept its date

**How it showed.** In `Pacific/Apia`, 2011-12-30 came back from `timestamptz` unchanged. PostgreSQL gives the 31st.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** A shortcut took every midnight to lie on its own day.

**Fix.** It is left out for a zone whose rules have a jump of a whole day.

**Test.** `tests/slt/single_values.slt`.

**Cost.** In those few zones, such a cast no longer lets a scan skip.
