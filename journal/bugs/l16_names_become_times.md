# Names that begin with a date were guessed to be times

**How it showed.** `2024-03-01_a1` and `2024-03-01_b1` became one timestamp.
An outside test of the lake found it at c10d57bf.

**Cause.** The guess took all that a literal may be, such as POSIX zones.

**Fix.** It takes only the forms that programs write, and a zone only after a time of day.

**Test.** `tests/test_files_agree.py` and the tests in `formats/guess.rs`.

**Cost.** Rare forms, such as `2024-03-01 1030`, need `types`.
