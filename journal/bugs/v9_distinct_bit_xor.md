# A grouped `bit_xor(DISTINCT x)` ignored the word

**How it showed.** Beside another `DISTINCT` call it counted repeats, and it failed with `22P02` once its partial aggregate was to
be cached.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion's accumulator for groups has no `DISTINCT`, and says that it supports the call.

**Fix.** Such a call gets an accumulator for each group.

**Test.** `tests/slt/conditions.slt`.

**Cost.** That call is slower.
