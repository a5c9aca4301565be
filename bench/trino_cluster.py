"""Trino as a peer: installs, starts and loads a cluster on loopback, runs a command, and stops it.

The command gets the cluster's --url and process ids as further arguments. It needs Maven, and a JDK of
version 24 or later in JAVA_HOME or /usr/lib/jvm.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

VERSION = 476
PORT = 18080
URL = f"http://127.0.0.1:{PORT}"
SETTINGS = Path(__file__).parent / "trino"
START_TIMEOUT_S = 180
# An open ORC writer takes about 10 MB, so one INSERT writes no more buckets than this.
BUCKETS_AT_ONCE = 1024


def java() -> Path:
    if "JAVA_HOME" in os.environ and jdk_version(Path(os.environ["JAVA_HOME"])) >= 24:
        return Path(os.environ["JAVA_HOME"]) / "bin/java"
    for home in Path("/usr/lib/jvm").glob("*"):
        if jdk_version(home) >= 24:
            return home / "bin/java"
    sys.exit("Trino needs JDK 24 or later: set JAVA_HOME")


def jdk_version(home: Path) -> int:
    release = home / "release"
    found = release.exists() and re.search(r'JAVA_VERSION="(\d+)', release.read_text())
    return int(found[1]) if found else 0


def install(server: Path) -> None:
    if server.exists():
        return
    archive = Path.home() / f".m2/repository/io/trino/trino-server/{VERSION}/trino-server-{VERSION}.tar.gz"
    if not archive.exists():
        artifact = f"-Dartifact=io.trino:trino-server:{VERSION}:tar.gz"
        subprocess.run(["mvn", "-q", "-B", "dependency:get", "-Dtransitive=false", artifact], check=True)
    # Plugins share jars through hard links, so all are unpacked before the others are deleted.
    unpacked = server.with_suffix(".partial")
    unpacked.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-xzf", archive, "-C", unpacked, "--strip-components=1"], check=True)
    for plugin in (unpacked / "plugin").iterdir():
        if plugin.name != "hive":
            shutil.rmtree(plugin)
    unpacked.rename(server)


def launch(work: Path, number: int, heap_mb: int, cores: int) -> subprocess.Popen:
    """Node 0 is the coordinator."""
    home = work / "run" / f"node{number}"
    (home / "etc/catalog").mkdir(parents=True)
    own = {
        "coordinator": str(number == 0).lower(),
        "discovery.uri": URL,
        "http-server.http.port": PORT + number,
        "query.max-memory-per-node": f"{heap_mb * 7 // 10}MB",
        "memory.heap-headroom-per-node": f"{heap_mb // 5}MB",
    }
    lines = "".join(f"{name}={value}\n" for name, value in own.items())
    (home / "etc/config.properties").write_text((SETTINGS / "node.properties").read_text() + lines)
    hive = (SETTINGS / "hive.properties").read_text() + f"local.location={work}/run/data\n"
    (home / "etc/catalog/hive.properties").write_text(hive)
    (home / "etc/log.properties").write_text("io.trino=WARN\nio.airlift=WARN\nBootstrap=WARN\norg=WARN\n")
    command = [java(), f"@{SETTINGS.resolve()}/jvm.options", f"-Xms{heap_mb}m", f"-Xmx{heap_mb}m"]
    command += [f"-XX:ActiveProcessorCount={cores}", f"-Dnode.id=node{number}"]
    command += [f"-Dplugin.dir={work}/server/plugin", "-cp", f"{work}/server/lib/*"]
    with open(home / "server.log", "w") as log:
        return subprocess.Popen([*command, "io.trino.server.TrinoServer"], cwd=home, stdout=log, stderr=log)


def sql(text: str, **session: object) -> list[list]:
    headers = {"X-Trino-User": "bench", "X-Trino-Catalog": "hive", "X-Trino-Schema": "freight"}
    if session:
        headers["X-Trino-Session"] = ",".join(f"{name}={value}" for name, value in session.items())
    url, body, rows = f"{URL}/v1/statement", text.encode(), []
    while url:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as reply:
            page = json.load(reply)
        if "error" in page:
            raise OSError(f"{page['error']['message']} in: {text}")
        url, body, rows = page.get("nextUri"), None, rows + (page.get("data") or [])
    return rows


def await_nodes(nodes: list[subprocess.Popen], work: Path) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline and all(node.poll() is None for node in nodes):
        try:
            if sql("SELECT count(*) FROM system.runtime.nodes WHERE state = 'active'") == [[len(nodes)]]:
                return
        except OSError:
            pass
        time.sleep(1)
    sys.exit(f"Trino did not start: see {work}/run/node*/server.log")


def load(table: dict, buckets: int) -> None:
    name, key = table["name"], table["bucket_by"]
    columns = table["columns"].replace("TIMESTAMP", "TIMESTAMP(6)")
    source = f"source_{name}"
    sql(f"CREATE TABLE {source} ({columns}) WITH (format = 'PARQUET', external_location = 'local:///{source}')")
    if key:
        layout = f"bucketed_by = ARRAY['{key}'], bucket_count = {buckets}, bucketing_version = 1"
        layout += f", sorted_by = ARRAY['{table['sort_by']}']" if table["sort_by"] else ""
        sql(f"CREATE TABLE {name} ({columns}) WITH (format = 'ORC', {layout})")
        # Hive's bucket of a BIGINT, so that each INSERT fills its own buckets with one file each.
        bucket = f"bitwise_and(bitwise_xor({key}, bitwise_right_shift({key}, 32)), 2147483647) % {buckets}"
        for turn in range(-(-buckets // BUCKETS_AT_ONCE)):
            insert = f"INSERT INTO {name} SELECT * FROM {source} WHERE {bucket} / {BUCKETS_AT_ONCE} = {turn}"
            sql(insert, task_max_writer_count=8)
    else:
        sql(f"CREATE TABLE {name} WITH (format = 'ORC') AS SELECT * FROM {source}")
    sql(f"ANALYZE {name}")


def run(work: Path, data: Path, workers: int, buckets: int, command: list) -> int:
    install(work / "server")
    shutil.rmtree(work / "run", ignore_errors=True)
    tables = json.loads((data / "workload.json").read_text())["tables"]
    for table in tables:
        shutil.copytree(data / table["name"], work / f"run/data/source_{table['name']}", copy_function=os.link)
    cores = os.cpu_count()
    memory_mb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    # The coordinator has an eighth of the memory, and the workers share two fifths.
    sizes = [(memory_mb // 8, cores)] + [(memory_mb * 2 // 5 // workers, max(2, cores // workers))] * workers
    with ExitStack() as stack:
        nodes = []
        for number, size in enumerate(sizes):
            nodes.append(stack.enter_context(launch(work, number, *size)))
            stack.callback(nodes[-1].kill)  # It would answer SIGTERM by draining for minutes.
        await_nodes(nodes, work)
        sql("CREATE SCHEMA freight")
        for table in tables:
            load(table, buckets)
        pids = [str(node.pid) for node in nodes]
        meters = ["--coordinator-metrics", pids[0], "--worker-metrics", ",".join(pids[1:])]
        return subprocess.run([*command, "--url", URL, *meters], check=False).returncode
