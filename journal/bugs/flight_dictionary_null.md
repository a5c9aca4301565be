# Flight SQL stored a NULL as an empty text

**How it showed.** It took a parameter that was a dictionary, with the NULL among its values. An outside test of clients found it. 0.2.0 has it too.

**Cause.** Arrow's cast of a dictionary to views overlooks such a NULL. Loads avoided that cast, and the encoder did not.

**Fix.** Both use one function.

**Test.** `tests/test_flight_parameters.py`.

**Cost.** None.
