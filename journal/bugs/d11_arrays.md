# Arrays were joined, cast, read and sent wrongly

**How it showed.** `tags || '{b,c}'` appended one item. `VALUES (f), (0.5)` rounded the float. `= ANY ('{...}'::timestamp[])` lost its cast.
`'{a,}'` was an array, `array_ndims('{}')` was 1, an array of arrays came as one of texts, and `a[1:1][1:1]` sliced one dimension twice.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion takes a quoted constant for text, and an array of two dimensions for one of arrays. Its binder casts the cells of `VALUES` early,
and hands over one subscript at a time.

**Fix.** A quoted constant or an open parameter beside an array is an array. The reader has PostgreSQL's grammar. An array is sent with its dimensions.
Subscripts are marked as parts of a chain, and a wrong number of them gives NULL. [Order](x9_zeros_and_arrays_as_keys.md) has its own entry.

**Test.** `tests/slt/array_forms.slt`, and `tests/sql/test_arrays.py` for parameters and the binary form.

**Cost.** As in PostgreSQL, `tags || 'x'` is now `22P02`, `(array_agg(tags))[1]` is NULL, and a result cannot hold an array of arrays of different
lengths (`0A000`).
