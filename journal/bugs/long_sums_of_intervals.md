# A sum of over 292 years of hours has days

**How it shows.** Two times 2,000,000 hours are `166666 days 16:00:00`, not `4000000:00:00`. The two are equal, and have one `epoch`. Their text and their fields differ.

**Cause.** Arrow's interval counts nanoseconds in 64 bits, and PostgreSQL's microseconds. No value of Arrow's type has those fields, and DataFusion's arithmetic on times takes no other type.

**What was set aside.** These were worked through on paper, and not built.

- An error. A million trips of three hours reach the limit, so an everyday sum would fail.
- Counting microseconds in that field. Every addition of DataFusion's, every Arrow client and every node of an earlier build would misread all intervals by a factor of 1,000.
- Noting in the three unused digits how many of the days are hours. Arrow rounds down, so a timestamp less such a sum would be a microsecond off, and the sum would not equal its own length.

**Test.** `test_long_sums`, in `tests/sql/test_differences.py`, is expected to fail.
