# A string after `E'...'` in the next line was taken for an alias

**How it showed.** `SELECT E'a'`, with `'b'` in the next line, gave `a`. After `U&'...'` the second part's escapes were not read.

**Cause.** Only plain strings were joined, and the tokeniser reads each part by itself.

**Fix.** A part is read with the escapes of the first (`parse/strings.rs`), also by the skim that splits statements.

**Test.** `tests/slt/syntax.slt`.

**Cost.** None.
