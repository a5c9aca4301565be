# A worker that restarted quickly had not died

**Seen.** With 16 clusters of tests at once and a load of 100 on 32 cores, `test_work_that_keeps_meeting_deaths_is_given_up_though_the_workers_come_back`
failed on 5c98419e: a query met four deaths, and was sent to a fifth worker. The coordinator's log had four retries.

**Cause.** A closed connection counted as a death only if a second dial was refused within 100 ms. On a starved host the dial can take longer,
and the worker's next process can answer it. Either way the death counted as an ordinary failure, which the restart then excused.
So a query that kills its workers could go on killing them, just when they are overloaded and restart at once. The logs do not say which of the two happened.

**Fix.** The dial's reply is the age of the worker's process. One that is younger than the attempt has replaced the one that ran it.
The dial may take 1 s, which costs time only if a connection is reset and the worker is then silent.

Comparing incarnations was the other way. But the coordinator knows them from the catalog, late, so it may not know which one took the attempt.

**Test.** The `unseen` case of that test pauses the coordinator over each restart. It fails on 5c98419e without any load.
