# ANY and ALL drew their array several times

**How it showed.** `1 = ANY (CASE WHEN random() < 0.5 THEN ARRAY[1, 2] ELSE ARRAY[3, NULL] END)` was sometimes false, which neither array gives.

**Cause.** The binder writes the array out for its length, its NULLs and its values. Only the left side was labelled as one draw.

**Fix.** A volatile array that is not spelt out has such a label too (`repair/copies.rs`).

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** In an outer join's `ON`, in VALUES and in a recursive query it is refused with `0A000`, as a volatile left side is.
