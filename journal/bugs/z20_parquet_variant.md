# Parquet's `VARIANT` was stored as its encoding

**How it showed.** DuckDB's `{"port": "Oslo"}` loaded as `{"metadata": "0102...", "value": null, "typed_value": ...}`, with no error, at 069de347.

**Cause.** The library gives a group as a struct and a byte array as bytes, whatever its logical type. So it was for `BSON`, `GEOMETRY`, `GEOGRAPHY` and types that it does not know.

**Fix.** `parquet/annotations.rs` lists the types that are read, and a column with any other, at any depth, is refused by name. Spark 4.0 marks a variant only in its own schema, so that is read too.
Bytes still load into a column that was declared `BYTEA`. Going through the list found three more:

- JSON inside a struct became a string of that JSON. It is now a part of the document.
- A list of enums was a `BYTEA[]`.
- One number of an unknown type failed the whole file as "no Parquet file". That column can now be ignored.

**Why a variant is not decoded.** Arrow's `parquet-variant` crates, 59.3.3, need no new feature of another dependency. Their source was read, and they were not run:

| | |
|---|---|
| They validate, unshred and print by recursion, with no limit of depth | One deeply nested value would overflow a worker's stack |
| A decimal is printed without the zeros at its end | `JSONB` keeps those |
| NaN and infinities are printed bare | That is no JSON |
| Bytes are Base64 | They are hexadecimal in a struct |

Decoding needs a bounded walk and a printer of our own around them. That is a feature, and the refusal loses nothing meanwhile.

**Test.** `tests/test_parquet_types.py`.
