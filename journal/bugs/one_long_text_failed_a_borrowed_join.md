# One long text failed a borrowed join

**Who found it.** A reproduction from outside, after reading what a borrowed column holds.

**How it showed.** Of 800,000 orders one had a note of 30 MB, and the others one of five short ones. A join that the plain way answers in 0.1 s got `53200`.

**Cause.** Up to 16 texts were given to every row group, whether its rows had them or not. A scan holds 16 row groups at once, and copied the texts for each.

**Fix.** Texts are shared only if they are short together. A column whose own texts take over 64 bytes a row is not made, and its row group goes to the ordinary join.

**Test.** `test_one_long_text_is_left_to_the_join`, until [borrowed columns were deleted](../shortcuts.md).

**Cost.** None that we know.
