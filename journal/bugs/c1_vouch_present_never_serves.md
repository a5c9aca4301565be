# After `--vouch present`, the cluster never served

**How it showed.** Two etcd disks were lost, and the third lacked a few changes. After the documented override, every coordinator said for good that
the catalog was behind its workers.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Nothing told the coordinators that an operator had given those changes up.

**Fix.** The member that uses the override begins a new era (`catalog/src/eras.rs`): one transaction replaces the log by a checkpoint whose version,
table ids and writer ids are past all that a worker can have seen. Workers take it for changes that they missed, and running coordinators for a trimmed
log. Workers also had to stop trusting heights and generations alone. A compacted link of the lost changes is higher than the true head, and would have
superseded every new commit; a lost seal has the generation that the next one gets.

**Test.** `test_lost_disks.py`. It writes to tables whose lost commits were compacted and sealed.

**Cost.** The override aborts open transactions and drops temporary tables, even if nothing was lost. A table whose earlier head the workers have merged
away stays `lagging`, and must be restored: the workers' own heads are of no one version. [Coordinators' spares](merged_commits_that_etcd_lost.md) have since made that rare.
