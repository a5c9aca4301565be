# A `text` parameter with spaces at its end equalled a `CHAR` behind a subquery

**How it showed.** `code IN (SELECT $1)` found a row for `'OSL '` that was bound as `text`, or without a type. So did `VALUES` and `WITH`. `SELECT $1 EXCEPT SELECT code` lost its row.

**Who found it.** A tester of [the fix that caused it](char_misses_a_bound_varchar.md).

**Cause.** The binder was not told a parameter's declared type, and took each for a `varchar`. Also, `INTERSECT` and `EXCEPT` compared as `CHAR`s after a first arm of `VARCHAR`.

**Fix.** The declared type goes with the value. While `CHAR`s are followed, a `varchar` is one, a `text` is one, and a parameter without a type is like a quoted constant. The first arm that has a type decides.

**Test.** `test_a_parameter_meets_a_char_as_its_declared_type` in `tests/sql/test_declared_types.py`.

**Cost.** Two more passes over a plan that has both `CHAR`s and parameters. Those of HTTP and Flight SQL count as having no type.

**What was left.** Directly beside a `CHAR`, a `text` parameter lost its spaces, until the binder typed parameters as PostgreSQL does.

**A later miss.** A tester of this fix declared a parameter as `bpchar`. It was taken for a `varchar`, so `$1 INTERSECT` a `CHAR` lost its row.
Trimming it as it is bound was undone: another tester found that it then missed a `VARCHAR` with the same spaces, and a `DELETE` took the wrong rows. It now has [a mark of its own](char_parameter_is_a_varchar.md).
