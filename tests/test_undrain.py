"""A drained worker says so, and UNDRAIN WORKER brings it back."""

from batches import Batches
from cluster import ask, berth, wait_until
from test_members import shares, state_of


def test_a_drained_worker_says_why_it_does_not_serve_and_comes_back_from_an_old_disk(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, coordinators=2)
    batches, worker = Batches(cluster), cluster.node("w3")
    with batches.running():
        batches.wait_for_commits()
        worker.stop()
        old = worker.copy_disk(tmp_path / "old")
        worker.start()
        cluster.sql("DRAIN WORKER 'w3'")
        wait_until(lambda: state_of(cluster, "w3") == "removed", "the drain")
        batches.wait_for_commits()
        worker.kill()
        worker.restore_disk(old)
        worker.start()
        wait_until(lambda: worker.get("/healthz").startswith("drained: "), "it to say so")
        for said in worker.get("/healthz"), worker.log.read_text(), str(berth("status", "--dir", cluster.dir)):
            assert "UNDRAIN WORKER 'w3'" in said

        # Only a worker that runs comes back.
        worker.kill()
        cluster.sql("UNDRAIN WORKER 'w3'")
        batches.wait_for_commits()
        assert state_of(cluster, "w3") == "removed"
        worker.restore_disk(old)
        worker.start()
        assert worker.get("/healthz") == "ok\n"
        # It is the only other worker of this one's zone, so it has to take every bucket.
        cluster.sql("DRAIN WORKER 'w0'")
        wait_until(lambda: state_of(cluster, "w0") == "removed", "the second drain")
        cluster.node("w0").kill()
        batches.wait_for_commits()
    assert batches.errors == []
    assert shares(cluster)["w3"] == 24
    with cluster.connect() as db:
        db.execute("SET berth.replica_choice = 'random'")
        for _ in range(10):
            batches.check(db)


def test_a_drain_is_undone_while_it_is_under_way_or_when_it_is_over(start_cluster):
    cluster = start_cluster(workers=4)
    batches, worker = Batches(cluster), cluster.node("w3")
    is_back = lambda: state_of(cluster, "w3") == "up" and shares(cluster)["w3"] == 12 and worker.get("/healthz")
    with batches.running():
        # A version that is still read keeps the drain from ending.
        with cluster.connect() as old:
            old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders")
            cluster.sql("DRAIN WORKER 'w3'")
            wait_until(lambda: worker.get("/healthz").startswith("draining: "), "it to say so")
            cluster.sql("UNDRAIN WORKER 'w3'")
        wait_until(lambda: is_back() == "ok\n", "its share")
        cluster.sql("DRAIN WORKER 'w3'")
        wait_until(lambda: state_of(cluster, "w3") == "removed", "the drain")
        cluster.sql("UNDRAIN WORKER 'w3'")
        wait_until(lambda: is_back() == "ok\n", "its share again")
        batches.wait_for_commits()
    assert batches.errors == []


def test_undrain_is_an_admins_and_says_when_there_is_nothing_to_undo(start_cluster):
    cluster, notices = start_cluster(workers=1), []
    cluster.sql("CREATE USER ann PASSWORD 'p'")
    assert ask(cluster.connect(user="ann", password="p"), "UNDRAIN WORKER 'w0'") == "42501"
    with cluster.connect() as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("UNDRAIN WORKER 'w0'")
        assert notices == ['worker "w0" is not drained']
        assert ask(db, "UNDRAIN WORKER 'none'") == ask(db, "DRAIN WORKER 'none'")
        assert ask(db, "BEGIN; UNDRAIN WORKER 'w0'") == "25001"
