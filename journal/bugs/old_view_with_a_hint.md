# A view of an earlier build was neither read nor dumped (K13)

**How it showed.** The manual admitted that a dump may lack an old view or default. Thirty odd expressions and four odd queries were tried on fcc8f3c, and taken through 0.1.0. Every default was dumped. Two views with a table's hint got `0A000` and a stand-in, and so did one that no build could read.

**Cause.** Earlier builds passed over hints, and the binder refuses them. A dump prints a view from its bound tree.

**Fix.** In text that an earlier build stored, hints are passed over again. The stand-in for a view that cannot be read has its text as a string, so nothing is lost.

**Test.** `tests/faults/test_views_with_hints.py`.

**Cost.** None.
