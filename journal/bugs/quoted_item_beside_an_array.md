# `array_position` and `array_append` refused a quoted constant

**How it showed.** `array_position(ids, '...')` got `0A000` for an array of `UUID`s, as a developer found [while mending open parameters](open_values_beside_bytes.md). So it did for every array but one of text, as did `array_positions`, `array_append` and `array_prepend`, and for `UUID`s `array_remove` and `array_replace`.

**Cause.** DataFusion's binder takes the constant for text, and finds no type for both.

**Fix.** The binder lets it through, and the analyser reads it as an item, with all its digits.

**Test.** The last four queries of `tests/slt/quoted_arrays.slt`.

**Cost.** None.

**What failed.** At first a numeric was read in the smallest type that holds it, which was not the type that the call was bound with, and that failed in `VALUES`.
