# `json_agg` got `53200` at 11 MB

**How it showed.** `json_agg` and `jsonb_agg` of 300,000 short rows failed, whatever the memory. An outside test of clients found it.

**Cause.** The result is read as JSON, and the bound of that was for the worst text: 48 times its length. A cast of `jsonb` to text had the same bound.

**Fix.** One long text is bounded by its structure: `json` is only checked, and `jsonb` costs by its depth and its widest levels. That serves casts from text too.
A `json` of 61 MB and a `jsonb` of 32 MB passed.

**What is left.** Functions that take such a value apart keep their bounds, as the manual's limits say.

**Test.** `tests/sql/test_open_values.py`.

**Cost.** A text of over 1 MB is scanned twice more on its way to `jsonb`.
