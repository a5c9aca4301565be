# A worker that was started right after a kill refused to start

**How it showed.** On a busy host, a start that followed `kill -9` at once ended with "another worker is using" its folder.

**Cause.** The killed process's main thread was gone, and its other threads still held `worker.lock`.

**Fix.** A worker tries the lock for 3 s.

**Test.** `faults/test_unreadable_data.py::test_a_worker_outwaits_the_lock_of_the_process_before_it`.

**Cost.** A second worker on one folder is refused 3 s later.

**What failed.** Nothing.
