"""A death counts against a split bucket only until its stage is complete."""

from concurrent.futures import ThreadPoolExecutor

from cluster import settings, wait_until

ROWS, STEP, DEATHS = 400_000, 20_000, 5
GROUPS = "SELECT repeat(s, 20), sum(levenshtein(repeat(s, 2), repeat(reverse(s), 2))) FROM hot GROUP BY s"


def test_a_query_outlives_many_deaths_if_its_split_scan_succeeds_between_them(start_cluster, uncached):
    cluster = start_cluster(workers=3, flags=settings(worker="threads=1"))
    cluster.sql("CREATE TABLE hot (k BIGINT, s TEXT) WITH (bucket_by = 'k', buckets = 12)")
    cluster.sql(f"INSERT INTO hot SELECT n * (n % 20 = 0)::int, md5(n::text) FROM generate_series(1, {ROWS}) n")

    def with_the_scans(kind):
        has_it = lambda node: any((it["kind"], it["fragment"]) == (kind, 0) for it in node.instances())
        return next(filter(has_it, cluster.workers), None)

    def restart(node):
        node.restart()
        wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")

    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("SET berth.skew_splitting = always")
        db.execute(f"SET berth.wave_bytes = '128kB'; BEGIN; DECLARE c CURSOR FOR {GROUPS}")
        read, deaths = db.execute(f"MOVE {STEP} IN c").rowcount, 0
        while deaths < DEATHS:
            assert read < ROWS, f"only {deaths} kills met a running scan"
            if holder := with_the_scans("buffer"):
                restart(holder)
            reading = pool.submit(db.execute, f"MOVE {STEP} IN c")
            victim = wait_until(lambda: with_the_scans("instance") or reading.done(), "the scan to be run again")
            if victim is not True:
                restart(victim)
                deaths += 1
            read += reading.result().rowcount
            # These come from a later wave, so the scan is complete.
            read += db.execute(f"MOVE {STEP} IN c").rowcount
            wait_until(lambda: not with_the_scans("instance"), "the scan to end", 120)
        assert read + db.execute("MOVE ALL IN c").rowcount == ROWS
