# Kept plans of a wide table filled a coordinator

**How it showed.** 5,600 lookups in a table of 1,000 columns left one of 256 MiB at 1 GiB.
An outside test of limits found it at c10d57bf.

**Cause.** Each plan kept its own copy of the table's definition. The cache weighed neither that, nor schemas, outlines and options.

**Fix.** A plan shares the catalog's definition, and the rest is weighed.

**Test.** `test_costly_statements.py`.

**Cost.** Fewer wide plans are kept.

**What failed.** That alone did not mend `SELECT *`. Each kept result, even one without rows, also held its plan's schema unweighed. It is weighed now.
