# RESUME doubled or skipped files when its list and its table disagreed

**Found by** a reproduction from outside, after reading the code.

**How it showed.** A table that was restored without its list, or under another name, got all its files again. After a folder had been moved and the list updated, undone files were skipped. Two runs by different links to a folder loaded a file twice.

**Cause.** Parts that the list lacks counted only beside a newly undone one. A rewritten row no longer found its label, and passed for an old part. The list's key had the address as it was written.

**Fix.** After any restore of either, a part that the table may hold and the list lacks is refused, and so is a row without a label beside an undone part without a row. The list has resolved addresses. The model then found that before feature version 8 a restored table did not know its source's name, which it now does.

**Test.** `tests/test_proofs_of_repeats.py`, `tests/faults/test_labels_across_an_upgrade.py`, and the model.

**Cost.** After a restore, a list from which archived files were deleted needs `ALLOW LABELS`, and so does a new second list.
