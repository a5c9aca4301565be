"""`berth up`, `down`, `status` and `demo`, and nodes that are started by hand."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest

from cluster import BERTH, berth, by_hand, fill, free_port, is_running, nodes_in, total, wait_until


def established_from(pid):
    """The addresses at this process's end of its TCP connections."""
    links = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(os.readlink(descriptor))
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    own = (fields[1][:8] for fields in sockets if fields[3] == "01" and f"socket:[{fields[9]}]" in links)
    return {socket.inet_ntoa(bytes.fromhex(address)[::-1]) for address in own}


def test_cluster_json_describes_every_node(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    assert (cluster.dir / "cluster.json").stat().st_mode & 0o777 == 0o600
    assert [len(nodes) for nodes in (cluster.coordinators, cluster.workers, cluster.catalogs)] == [2, 3, 3]
    assert len({node.host for node in cluster.nodes}) == 8
    for node in cluster.nodes:
        assert node.host.startswith("127.") and node.data_dir.is_absolute() and Path(node.argv[0]).is_absolute()
        assert node.is_running() and node.is_healthy() and node.metrics()
    assert all(worker.instances() == [] for worker in cluster.workers)
    fill(cluster)
    for node in cluster.coordinators + cluster.workers:
        assert established_from(node.pid) == {node.host}


def test_up_brings_back_the_same_cluster_and_adds_workers(start_cluster):
    cluster = start_cluster(workers=3)
    expected, url = fill(cluster), cluster.url
    cluster.down()
    assert not any(node.is_running() for node in cluster.nodes)
    cluster.up()
    assert (cluster.url, len(cluster.workers), total(cluster)) == (url, 3, expected)

    pids = [node.pid for node in cluster.nodes]
    cluster.up("--workers", 5)
    assert [node.pid for node in cluster.nodes[:4]] == pids
    wait_until(lambda: cluster.sql("SELECT 1 FROM system.replicas WHERE worker = 'w4' LIMIT 1"), "w4 to get buckets")
    assert total(cluster) == expected
    assert "only adds nodes" in berth("up", "--dir", cluster.dir, "--workers", 2, check=False).stderr


def test_argv_restarts_a_worker_whatever_its_disk(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    worker = cluster.workers[0]
    fill(cluster)
    worker.kill()
    old = worker.copy_disk(tmp_path / "old")
    worker.start()
    cluster.sql("INSERT INTO numbers VALUES (-7)")
    expected = total(cluster)
    for change_disk in worker.wipe, lambda: shutil.rmtree(worker.data_dir), lambda: worker.restore_disk(old):
        worker.kill()
        change_disk()
        worker.start()
        assert total(cluster) == expected


def test_down_stops_restarted_and_paused_nodes_and_no_stranger(start_cluster):
    cluster = start_cluster(workers=3, flags=["--catalog", "etcd"])
    cluster.node("w0").restart()
    cluster.node("e0").restart()
    cluster.node("w1").pause()
    cluster.node("e1").pause()
    cluster.node("w2").kill()
    with subprocess.Popen(["sleep", "600"]) as stranger:
        manifest = cluster.dir / "cluster.json"
        manifest.write_text(
            manifest.read_text().replace(f'"pid": {cluster.node("w2").pid},', f'"pid": {stranger.pid},')
        )
        cluster.down()
        survived = stranger.poll() is None
        stranger.kill()
    assert survived
    assert not any(node.is_running() for node in cluster.nodes)
    cluster.down()


def test_status_names_the_node_that_is_down(start_cluster):
    cluster = start_cluster(workers=3)
    assert "zone-2" in berth("status", "--dir", cluster.dir).stdout
    cluster.node("w1").kill()
    by_folder = berth("status", "--dir", cluster.dir, check=False)
    assert by_folder.returncode == 1 and re.search(r"w1 .* not running", by_folder.stdout)
    environment = {"BERTH_URL": cluster.url}
    wait_until(lambda: re.search(r"w1 .* down", berth("status", env=environment, check=False).stdout), "w1 to be down")


def test_a_taken_port_is_named_and_leaves_the_folder_usable(tmp_path):
    with socket.create_server(("", 0)) as taken:
        port = taken.getsockname()[1]
        failed = berth("up", "--dir", tmp_path, "--port", port, check=False)
    assert failed.returncode == 1 and f":{port}" in failed.stderr and "--port" in failed.stderr
    try:
        berth("up", "--dir", tmp_path, "--workers", 1, "--port", port)
        assert urlsplit(nodes_in(tmp_path)[0].url).port == port
    finally:
        berth("down", "--dir", tmp_path)


@pytest.mark.parametrize(
    "flags, said",
    [
        (["--coordinators", "2"], "install etcd-server"),
        (["--coordinators", "2", "--catalog", "embedded"], "--catalog etcd"),
        (["--worker-set", "thread=2"], "no setting `thread`"),
        (["--coordinator-set", "wait-max=soon"], "--wait-max"),
    ],
)
def test_up_says_why_it_cannot_start(tmp_path, flags, said):
    failed = berth("up", "--dir", tmp_path, *flags, env={"PATH": str(tmp_path)}, check=False)
    assert failed.returncode == 1 and said in failed.stderr
    assert not (tmp_path / "logs").exists()


def test_a_coordinator_says_that_etcd_is_missing(tmp_path):
    ports = ["--port", 0, "--node-port", 0, "--http-port", 0]
    failed = berth("coordinator", "--data-dir", tmp_path, *ports, "--etcd", f"127.0.0.1:{free_port()}", check=False)
    assert failed.returncode == 1 and "cannot use etcd" in failed.stderr


def test_flags_come_before_variables_and_variables_before_the_file(tmp_path):
    sql_port, node_port = free_port(), free_port()
    config = tmp_path / "worker.toml"
    config.write_text(
        f"""name = "file"
        zone = "file"
        threads = 3
        data_dir = "{tmp_path}/worker"
        coordinators = ["localhost:{node_port}"]
        advertise = "localhost"
        node-port = 0
        http-port = 0"""
    )
    variables = {"BERTH_CONFIG": str(config), "BERTH_NAME": "variable", "BERTH_ZONE": "variable"}
    coordinator = ["--data-dir", tmp_path / "coordinator", "--port", sql_port, "--node-port", node_port]

    def workers():
        with (
            contextlib.suppress(psycopg.OperationalError),
            psycopg.connect(f"postgres://127.0.0.1:{sql_port}/berth") as db,
        ):
            return db.execute("SELECT name, zone, cores FROM system.workers").fetchall()

    berth("coordinator", *coordinator, "--vouch", "new")
    with by_hand("worker", "--name", "flag", env=variables), by_hand("coordinator", *coordinator, "--http-port", 0):
        assert wait_until(workers, "the worker to join") == [("flag", "variable", 3)]


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_the_demo_answers_and_leaves_no_process_behind(tmp_path, ending):
    command = [BERTH, "demo", "--scale", "0.005"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env={"TMPDIR": str(tmp_path)}) as demo:
        try:
            url = next(line.split()[1] for line in demo.stdout if line.startswith("  psql "))
            with psycopg.connect(url) as db:
                assert db.execute("SELECT count(*) > 0 FROM shipments").fetchone() == (True,)
            (folder,) = tmp_path.iterdir()
            pids = [node.pid for node in nodes_in(folder)]
        finally:
            demo.send_signal(ending)
            demo.stdout.read()
    wait_until(lambda: not any(map(is_running, pids)), "the nodes to end")
    if ending == signal.SIGINT:
        assert demo.returncode == 0 and not list(tmp_path.iterdir())
