# `information_schema` gave a `VARCHAR` without a length the length -5

**How it showed.** A tester of the fixes to `CHAR` read `character_maximum_length`. PostgreSQL has NULL there.

**Cause.** The column was the type's modifier less 4, and -1 stands for none.

**Fix.** That modifier gives NULL.

**Test.** The table `lengths` in `tests/slt/column_types.slt`.

**Cost.** None.
