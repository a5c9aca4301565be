# Resource groups got equal shares, whatever their weights

**How it showed.** Two groups of 60 busy clients, with weights of 4 and 1, got 170 and 171 answers.

**Cause.** Only the capacity queue knew the weights. The pacer before it held everyone alike, and the workers after it ran first whoever had waited longest, which put the order of arrival back.
And each coordinator was sure of an equal part, whichever groups it served.

**Fix.** Where groups are set, a query passes the pacer by if more is asked for than may be in flight, and its deadline on the workers is no earlier than its admission. Coordinators tell each other which groups they have
queries of, and each is sure of what those groups' weights come to.

**Test.** `test_resource_groups.py`; `admission/mod.rs` for four ways to spread two groups over two coordinators.
The first case now gives 4.2 to 1, and 3.4 or 3.5 on two coordinators. A burst's first queries are admitted as they come, so its first 25 s gave 2.2 to 3.6.

**Cost.** One more field in a coordinator's report. While an earlier build's reports lack it, the parts stay equal. The lighter group now waits longer, and may reach `wait-max`. A cluster without groups is scheduled as before.

**What failed.** Passing the pacer by only once capacity was full. The pacer can hold a second's backlog, and below that capacity never filled.
The test first counted answers from the third second to the eighth, which on a slow host were mostly those of the first burst. It now counts 200 after the first 80, with the same load and the same bound.

**Left then.** On a busy host the test failed once, with 119 of 200 answers where the weights mean 160 and it asks for 134. That had [another cause](weights_count_within_one_class.md).
