# A quoted array was refused beside an array

**How it showed.** `tags = '{a}'`, `tags <> '{}'`, `nullif(tags, '{}')`, `CASE ... ELSE '{}' END`, `UNION SELECT '{a}'` and `tags[2:]` were `0A000` or `42883`.

**Cause.** A quoted constant took its type from the items of the array beside it, and took none from text. The binder refuses some forms before the analyser has typed
the constant, and wants both bounds of a slice.

**Fix.** Unless a function wants an item, the constant takes the type of the whole array. Comparisons type it as they are bound, and `nullif`, `greatest`, `least`
and `array_cat` accept it as `coalesce` does. A `||` that turns out to join an array is bound again. A missing bound is the first or the last possible one.

**Test.** `tests/slt/quoted_arrays.slt`.

**Cost.** None.

**What is left.** [`VALUES` and `ARRAY[...]`](quoted_arrays_in_lists.md) came later. As the first arm of a `CASE` or a `UNION` that a function takes, the constant still needs a cast, and is an error without.
