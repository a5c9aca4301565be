# A staged load was refused after a restore

**How it showed.** A labelled job copies into a table of its own, and inserts from there. After its lasting table was restored, its repeat got `42710`. An outside check of the clients' record found it.

**Cause.** The `COPY` must decide whether to store its rows, and does not yet know which lasting tables the transaction will write.

**Fix.** The first try knew. The catalog notes one such table's name with the label, and a `COPY` into a new or temporary table is judged by that. The commit still checks all the others.

**What else was weighed.** Guessing that the job will write a restored table would refuse ordinary repeats after any restore.

**Since then.** A repeat is judged by what was written, so a staged load that was undone gets `42710` again, and needs a new label.

**Test.** `test_a_staged_load_that_is_undone_is_refused` in `tests/test_loads_and_restores.py`, and its twin for another cluster in `tests/test_open_files.py`.
