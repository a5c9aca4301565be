# A plain `NUMERIC` dropped the digits after the tenth

**How it showed.** 0.000000000012345 was stored as 0, `x::numeric = x` was false for a `DECIMAL(30,15)`, and `10::numeric || '
kg'` had ten zeros.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Columns and casts alike were `DECIMAL(38,10)`, but for casts of some constants.

**Fix.** The cast is a call until its operand's type is known. An exact operand keeps all its places, and anything else gets 18,
as a new column does. A cast straight to text shows no added zeros. Binary `COPY` of a `NUMERIC[]` no longer rounds to 10 places.
A decimal still has one scale, so what lies past the 18th place of a float, or of a column's value, is rounded.

**Test.** `tests/slt/number_casts.slt`, and `tests/sql/test_numerics.py`.

**Cost.** A new `NUMERIC` column, and a float that is cast to one, have 20 digits before the point in place of 28; more is
`22003`. Most such values no longer fit 64 bits, and are slower to add. Existing columns keep their type.

**What failed.** Giving the cast just its operand's scale would make `100::numeric` useless as the start of a recursive query, and
`0::numeric` in `CREATE TABLE AS` a column that rounds to whole numbers. Refusing a float that becomes zero would fail on the
noise that a difference leaves.
