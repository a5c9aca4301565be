"""Queries go only to workers that have the rows."""

from cluster import comes_true, settings, wait_until


def test_a_worker_that_is_being_refilled_is_not_asked(start_cluster):
    cluster = start_cluster(workers=3, flags=settings("threads=1"))
    noise = ", ".join(f"sin(k * {n}) AS c{n}" for n in range(1, 13))
    cluster.sql(f"CREATE TABLE t WITH (buckets = 24) AS SELECT k, {noise} FROM generate_series(1, 3000000) s(k)")
    victim, refusals = cluster.workers[1], []
    victim.kill()
    victim.wipe()
    with cluster.connect() as db:
        db.execute("SET berth.query_cache = off; SET berth.width = widest; SET berth.hedging = off")
        victim.start(wait=False)

        def is_full():
            assert db.execute("SELECT count(c1) FROM t WHERE c2 < 2").fetchall() == [(3_000_000,)]
            try:
                if victim.metric("berth_replicas_lagging"):
                    refusals.append(victim.metric("berth_reads_refused_total"))
            except OSError:
                return False
            return victim.is_healthy()

        wait_until(is_full, "the refill", 300)
        # One refusal tells the coordinator, if no renewal has.
        assert len(set(refusals)) <= 3
        scanned = victim.metric("berth_scanned_rows_total")
        assert comes_true(lambda: is_full() and victim.metric("berth_scanned_rows_total") > scanned, 60)


def test_a_bucket_of_gigabytes_gets_read_replicas_that_follow_its_commits(start_cluster):
    cluster = start_cluster(workers=5, flags=settings("threads=1"))
    cluster.sql("CREATE TABLE t (account int, k int, note text) WITH (bucket_by = 'account', buckets = 1)")
    rows = 2_400_000
    cluster.sql(f"INSERT INTO t SELECT 0, k, repeat('x', 900) FROM generate_series(1, {rows}) s(k)")
    voters = {name for (name,) in cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't'")}
    others = [worker for worker in cluster.workers if worker.name not in voters]

    def scanned():
        return [worker.metric("berth_scanned_rows_total") for worker in others]

    with cluster.connect() as db:
        db.execute("SET berth.query_cache = off")

        def add_and_read():
            nonlocal rows
            rows += 1
            db.execute("INSERT INTO t VALUES (0, %s, '')", [rows])
            found = db.execute("SELECT count(*), sum(k) FROM t WHERE md5(k::text) <> ''").fetchall()
            assert found == [(rows, rows * (rows + 1) // 2)]

        def are_read():
            add_and_read()
            return all(now > then for now, then in zip(scanned(), before))

        before = scanned()
        wait_until(are_read, "both other workers to be read", 300)
        assert not any(worker.metric("berth_reads_refused_total") for worker in others)
        others[0].kill()
        others[0].wipe()
        add_and_read()
        others[0].start()
        before = scanned()
        wait_until(are_read, "the emptied one to be read again", 300)
