"""Workers delete nothing that they cannot read, or that is another's."""

import fcntl
import os
import shutil
import subprocess
import time

import psycopg

from cluster import fill, total, wait_until

MAGIC = b"\xbe\x72berth\x02"
#: Longer than a worker keeps what it has set aside once it has no use for it.
PAST_RELEASE_S = 26


def packs(*workers):
    return {path: path.read_bytes() for worker in workers for path in (worker.data_dir / "packs").glob("*.pack")}


def overwrite(files, change=lambda data: data):
    for path, data in files.items():
        with path.open("r+b") as file:
            file.write(change(data))


def refusal(worker, *flags):
    ended = subprocess.run([*worker.argv, *flags], capture_output=True, text=True, timeout=20)
    assert ended.returncode != 0
    return ended.stderr


def total_or_none(cluster):
    try:
        return total(cluster)
    except psycopg.errors.SystemError:
        return None


def test_an_unknown_version_keeps_every_worker_from_starting_and_costs_nothing(start_cluster):
    cluster = start_cluster(workers=3)
    expected = fill(cluster)
    cluster.down()
    sound = packs(*cluster.workers)
    overwrite(sound, lambda data: data.replace(MAGIC, MAGIC[:-1] + b"\x03"))
    for worker in cluster.workers:
        assert "format version 3, and this build knows only versions up to 2" in refusal(worker)
    overwrite(sound)
    assert total(cluster.up()) == expected


def test_a_read_that_fails_for_want_of_memory_makes_no_pack_damaged(start_cluster):
    cluster = start_cluster(workers=1)
    expected = fill(cluster)
    [worker] = cluster.workers
    worker.kill()
    # With -D the worker is the child, so a timeout ends it.
    strace = [shutil.which("strace"), "-D", "-f", "-o", os.devnull, "-e", "inject=pread64:error=ENOMEM"]
    strace += [f"--trace-path={pack}" for pack in packs(worker)]
    ended = subprocess.run([*strace, *worker.argv], env={}, capture_output=True, text=True, timeout=60)
    assert ended.returncode != 0 and "Cannot allocate memory" in ended.stderr and "damaged" not in ended.stderr
    worker.start()
    assert total(cluster) == expected


def test_a_worker_refuses_the_folder_of_another_worker_or_a_later_build(start_cluster):
    cluster = start_cluster(workers=1)
    expected = fill(cluster)
    [worker] = cluster.workers
    worker.kill()
    assert 'the replicas of worker "w0"' in refusal(worker, "--name", "w9")
    label = worker.data_dir / "worker-format-2"
    later = label.rename(label.with_name("worker-format-3"))
    assert "format version 3" in refusal(worker)
    later.rename(label)
    worker.start()
    assert total(cluster) == expected


def test_packs_say_whose_they_are_when_the_folders_labels_are_lost(start_cluster):
    cluster, other = start_cluster(workers=1), start_cluster(workers=1)
    expected = fill(cluster)
    other.sql("CREATE TABLE gone (n BIGINT)")
    other.sql("DROP TABLE gone PURGE")
    [worker], [stray] = cluster.workers, other.workers
    worker.kill()
    stray.kill()
    (label,) = worker.data_dir.glob("cluster-*")
    label.unlink()
    (worker.data_dir / "worker-name-w0").unlink()
    sound = packs(worker)
    assert "another worker" in refusal(worker, "--name", "w9")

    shutil.rmtree(stray.data_dir)
    worker.data_dir.rename(stray.data_dir)
    stray.log.write_text("")
    stray.start(wait=False)
    wait_until(lambda: "cannot send a heartbeat" in stray.log.read_text(), "a refusal")
    stray.kill()
    stray.data_dir.rename(worker.data_dir)
    assert list(worker.data_dir.glob("cluster-*")) == [label] and packs(worker) == sound

    foreign = label.rename(label.with_name("cluster-0000000000000001"))
    assert "two clusters" in refusal(worker)
    foreign.unlink()
    worker.start()
    assert total(cluster) == expected


def test_data_is_back_when_damage_to_every_replica_is_undone(start_cluster):
    cluster = start_cluster(workers=3)
    expected = fill(cluster)
    cluster.down()
    sound = packs(*cluster.workers)
    overwrite(sound, lambda data: data.replace(MAGIC, b"rubbish!"))
    harmed = packs(*cluster.workers)
    cluster.up()
    cluster.sql("CREATE TABLE other (n BIGINT)")
    cluster.sql("INSERT INTO other VALUES (1)")
    time.sleep(PAST_RELEASE_S)
    assert harmed.items() <= packs(*cluster.workers).items()
    assert total_or_none(cluster) is None

    # On one worker, and with no restart. The others fetch from that one, and only then let go of their own.
    first, *others = cluster.workers
    overwrite({path: data for path, data in sound.items() if path.is_relative_to(first.data_dir)})
    assert wait_until(lambda: total_or_none(cluster), "the data to be back") == expected
    wait_until(lambda: not any(path.exists() for path in sound), "the packs that were set aside to go")
    first.kill()
    for worker in others:
        worker.restart()
    assert total(cluster) == expected


def test_segments_that_rot_under_every_running_worker_can_be_put_back(start_cluster):
    cluster = start_cluster(workers=3, flags=["--worker-set", "cache=0"])
    expected = fill(cluster)
    wait_until(lambda: all(worker.metric("berth_links") == 32 for worker in cluster.workers), "the third replica")
    sound = packs(*cluster.workers)
    overwrite(sound, lambda data: bytes(len(data)))
    assert total_or_none(cluster) is None
    overwrite(sound)
    assert wait_until(lambda: total_or_none(cluster), "the data to be back") == expected


def test_a_worker_outwaits_the_lock_of_the_process_before_it(start_cluster):
    """That of a killed process lasts until its last thread has ended."""
    [worker] = start_cluster(workers=1).workers
    worker.kill()
    with open(worker.data_dir / "worker.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        worker.start(wait=False)
        time.sleep(1)
    worker.wait_healthy()
