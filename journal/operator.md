# Explaining the past, and undoing a drain

**The problem.** A trial of the console in a browser found that an operator could not say why dashboards had been slow ten minutes
earlier. Charts held five minutes, lists were lost in a restart, and the reason for a wait was one fixed sentence. A drained worker
that started again said `ok` and served nothing. Nothing here was a matter of speed, so no option has numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does the past come from? | `system.query_history`, read by the browser in plain SQL. Its policy already keeps users apart, and it outlasts restarts | Longer rings on coordinators, which die with them. The history alone, which lags by 10 s, can be off, and waits for admission just when the cluster is overloaded: so *Live* stays |
| How is a wait's reason known? | The waiter asks the queue what holds it: at once, and then at doubling intervals. A query that is admitted at once asks nothing | A reason on every verdict. By then the obstacle has gone |
| How does a plan lose its constants? | It is written anew from a fixed vocabulary, the catalog's names and measurements | Masking the outline's literals. Outlines are cut in mid-string and are no SQL, and constants also come from views, policies, folded expressions and files' paths. The price is that a filter's condition is not shown, but the statement's shape has it |
| How does the history gain columns? | They are appended at feature version 8, with the mark of the history's types after them again | At once: 0.2.1 fills the columns by position, and refuses the change in the log. A new table, which would lose 30 days |
| What does `UNDRAIN` do? | It only clears `dismissed`. The worker is then as one that was given up, and comes back by its own heartbeat, probe and recorded start | Making it active at once, which would give buckets to a worker that is stopped, or whose build is too old |
| What does a drained worker's `/healthz` give? | 200, with the reason as its text | 503, on which `berth up`, a rolling restart and a readiness probe would wait for ever |
| How is a table named in metrics? | By its `oid` | By its name, which anyone who reaches the port could then read |
| Who knows when a table last changed? | Each coordinator, by comparing heads once a second, for the tables that differ | The catalog, at the price of a new format and a clock in every commit. It would outlast the restart of all coordinators, which this does not |
