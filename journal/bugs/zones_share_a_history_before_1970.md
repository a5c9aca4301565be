# Before 1970, Oslo had Berlin's clocks

**Who found it.** A comparison of random spellings with PostgreSQL.

**How it showed.** `timestamptz '1960-07-01 12:00Z' AT TIME ZONE 'Europe/Oslo'` was 13:00, for PostgreSQL's 14:00. So it was with about a hundred other zones.

**Cause.** IANA's main data makes one zone of all that have agreed since 1970, and `jiff` bundles that. PostgreSQL's builds add each country's own history.

**Fix.** The rules come from the crate `tzdb_data`, which has those histories and the same release of IANA's data. `jiff` still reads them.

At 200 instants since 1875, 106 zones differed from Debian's PostgreSQL, and 11 still do: Tijuana under four names, and `CET`, `MET`, `EET`, `WET`, `EST`, `MST` and `HST`.
IANA has made those seven into names of cities' zones, while Debian keeps their old rules. Tijuana was not looked into.

**Test.** `tests/slt/old_and_repeated_times.slt`.

**Cost.** Two small crates for one. A `TIMESTAMPTZ` from before 1970 that was loaded as a local time in such a zone keeps the instant that it got, and may now show another local time.
