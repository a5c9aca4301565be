"""Running a cluster: credentials, logs, rolling restarts and alerts."""

import concurrent.futures
import itertools
import json
import re
import subprocess
import threading
import tomllib
import urllib.parse
from pathlib import Path

import psycopg
import pytest

from cluster import ROOT, berth, by_hand, fetch, fill, free_port, total, wait_until

ANY_PORTS = ["--node-port", 0, "--http-port", 0]


@pytest.mark.parametrize("role, flags", [("coordinator", []), ("worker", ["--coordinators", "localhost"])])
def test_a_node_refuses_to_listen_beyond_loopback_without_tls(cluster, tmp_path, role, flags):
    for credentials in [], ["--credentials", cluster.dir / "credentials", "--no-node-tls"]:
        refused = berth(
            role, "--data-dir", tmp_path, "--listen", "0.0.0.0", *flags, *credentials, check=False, timeout=60
        )
        assert refused.returncode == 1 and "--insecure" in refused.stderr


@pytest.mark.parametrize("has_certificate", [False, True])
def test_a_stranger_cannot_join(cluster, tmp_path, has_certificate):
    (coordinator,) = tomllib.loads(Path(cluster.workers[0].argv[-1]).read_text())["coordinators"]
    log = tmp_path / "log"
    log.touch()
    flags = ["--name", "stranger", "--data-dir", tmp_path, "--coordinators", coordinator, "--log-file", log]
    if has_certificate:
        # It trusts the cluster, so the refusal is the cluster's.
        berth("credentials", "--dir", tmp_path / "own", "--hosts", "localhost")
        (tmp_path / "own/authority.pem").write_bytes((cluster.dir / "credentials/authority.pem").read_bytes())
        flags += ["--credentials", tmp_path / "own"]
    with by_hand("worker", *flags, *ANY_PORTS):
        wait_until(lambda: "cannot send a heartbeat" in log.read_text(), "the refusal")
    assert cluster.sql("SELECT name FROM system.workers WHERE name = 'stranger'") == []


def test_clients_can_check_the_coordinator(cluster, tmp_path):
    berth("credentials", "--dir", tmp_path, "--hosts", "localhost")
    right, wrong = (
        f"{cluster.url}?sslmode=verify-full&sslrootcert={folder}/authority.pem"
        for folder in (cluster.dir / "credentials", tmp_path)
    )
    psycopg.connect(right).close()
    berth("status", "--url", right)
    assert "certificate" in berth("status", "--url", wrong, check=False).stderr


def test_the_reader_reads_and_no_more(cluster):
    expected = fill(cluster)
    with psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True) as reader:
        assert reader.execute("SELECT count(*), sum(n) FROM numbers").fetchone() == expected
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            reader.execute("DROP TABLE numbers")


def test_logs_are_json_name_the_query_and_hold_no_secret(start_cluster):
    cluster = start_cluster(workers=1, flags=["--no-node-tls", "--coordinator-set", "log=debug"])
    fill(cluster)
    total(cluster)
    ((query,),) = cluster.sql("SELECT id FROM system.queries WHERE sql LIKE 'SELECT count%'")
    log = cluster.coordinators[0].log
    wait_until(lambda: query in log.read_text(), "the query's line")
    cluster.down()
    assert query in [json.loads(line).get("query") for line in log.read_text().splitlines()]
    password = urllib.parse.urlsplit(cluster.url).password
    for node in cluster.nodes:
        assert password not in node.log.read_text() + " ".join(node.argv) + Path(node.argv[-1]).read_text()


def run_until(stop, cluster, first, statement):
    """A client that moves to the next coordinator when it is sent away. Any other error is the test's failure."""
    answers = []
    for coordinator in itertools.islice(itertools.cycle(cluster.coordinators), first, None):
        if stop.is_set():
            return answers
        try:
            connection = coordinator.connect()
        except psycopg.OperationalError:
            stop.wait(0.05)
            continue
        try:
            while not stop.is_set():
                cursor = connection.execute(statement)
                answers.append(cursor.description and cursor.fetchone())
        except psycopg.errors.AdminShutdown:
            pass
        finally:
            connection.close()


def test_a_rolling_restart_under_load_fails_no_query(start_cluster):
    cluster = start_cluster(workers=4, coordinators=2)
    fill(cluster)
    cluster.sql("CREATE TABLE ticks (n INTEGER) WITH (buckets = 8)")
    join = "SELECT count(*) FROM numbers a JOIN numbers b ON a.n % 100 = b.n % 100"
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        readers = [pool.submit(run_until, stop, cluster, first, join) for first in range(6)]
        writers = [
            pool.submit(run_until, stop, cluster, first, "INSERT INTO ticks VALUES (1), (2)") for first in range(2)
        ]
        try:
            for node in cluster.nodes:
                node.stop()
                node.start()
        finally:
            stop.set()
    assert all(set(reader.result()) == {(10_000,)} for reader in readers)
    assert cluster.sql("SELECT count(*) FROM ticks") == [(2 * sum(len(writer.result()) for writer in writers),)]
    assert not any("work unfinished" in node.log.read_text() for node in cluster.nodes)


def test_prometheus_scrapes_every_node_and_raises_the_example_alerts(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, flags=["--catalog", "etcd"])
    assert fill(cluster) == total(cluster)
    alerts, address = ROOT / "deploy/alerts.yml", f"127.0.0.1:{free_port()}"
    targets = [node.http.removeprefix("http://") for node in cluster.nodes]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(alerts)],
        "scrape_configs": [{"job_name": "berth", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))

    def series(expression):
        try:
            reply = fetch(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
        except OSError:
            return []
        return [found["metric"] for found in json.loads(reply)["data"]["result"]]

    def raised():
        return {alert["alertname"] for alert in series("ALERTS")}

    with subprocess.Popen(
        ["prometheus", f"--web.listen-address={address}"]
        + [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/series"]
    ) as prometheus:
        try:
            wait_until(lambda: len(series("up == 1")) == len(targets), "every node to be scraped")
            dashboard = (ROOT / "deploy/grafana.json").read_text()
            for metric in set(re.findall(r"\b(?:berth|etcd)_\w+", alerts.read_text() + dashboard)):
                assert series(metric), f"no node has {metric}"
            cluster.sql(f"BACKUP TO '{tmp_path}/backups'")
            for panel in json.loads(dashboard)["panels"]:
                for expression in (it["expr"].replace("$__rate_interval", "1m") for it in panel.get("targets", [])):
                    wait_until(lambda it=expression: series(it), f"a value of {expression}")
            for name in "w0", "w1", "e0", "e1":
                cluster.node(name).kill()
            expected = {"BerthNodeDown", "BerthSeveralWorkersDown", "BerthCatalogHasNoLeader"}
            wait_until(lambda: expected <= raised(), f"the alerts {expected}")
        finally:
            prometheus.kill()
