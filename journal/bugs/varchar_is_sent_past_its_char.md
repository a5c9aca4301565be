# A submitted plan sent a padded `VARCHAR` past the equal `CHAR`

**How it showed.** A join of a table's `CHAR` key with rows that were sent to its buckets by a `VARCHAR` lost those with spaces at their end.

**Who found it.** A developer, while mending [`CHAR`s in the next fragment](char_is_text_in_the_next_fragment.md).

**Cause.** A `VARCHAR` is hashed with its spaces. It must be, to meet a `TEXT`, and the sender does not know which it will meet.

**Fix.** The fragment that reads both is refused, as for keys of other kinds, and told which cast to add.

**Test.** `test_a_padded_varchar_is_not_sent_to_where_its_char_is_not` in `tests/sql/test_declared_types.py`.

**What failed.** At first that refused the planner's own plans, when they were exported. Those have done their trimming, and now say that their keys are plain text.

**Cost.** Such a plan is refused even if no value has a space at its end. That includes one that an earlier build exported: export it again.
