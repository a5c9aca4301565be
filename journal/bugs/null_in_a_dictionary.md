# A NULL among an Arrow dictionary's values was stored as an empty text

**How it showed.** `COPY` and Flight SQL stored `''` for the NULLs of `dictionary_encode(null_encoding="encode")`, also in a `NOT NULL` column. A tester of the clients found it.

**Cause.** Arrow's cast of a dictionary to string views looks only at the keys' NULLs.

**Fix.** The values are cast, and then taken by the keys (`copy/convert.rs`).

**Test.** `test_a_null_in_an_arrow_dictionary_stays_one` in `test_load_fidelity.py`.

**Cost.** None.

**What failed.** Nothing.
