# `count(*) = ANY ('{}')` lost its aggregate

**How it showed.** It gave a row for each row of the table.

**Who found it.** A tester.

**Cause.** The whole comparison became `false` before the binder saw the aggregate.

**Fix.** A left side with a call stays, as `x IS NULL AND false` (`sql/src/desugar/quantified.rs`).

**Test.** The last two queries of `tests/slt/array_forms.slt`.

**Cost.** None.
