# Similar keys of JSON are mixed up

**How it showed.** Numbers under `t` became text because of a key `T`, so `max(t)` was 9 and not 10. The key `A-` was read as `A`.
It was found by an outside test of the fixes. 0.2.0 is right.

**Cause,** read but not confirmed. The guess of types in `json_lines.rs` gives a value to the similar key until a line has both. `joined` in `names.rs` drops a last `-` or `_`.

**Fix.** None yet.

**Test.** `tests/test_similar_names_and_old_rights.py`, marked `known_bug`.
