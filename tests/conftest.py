import contextlib
import fcntl
import itertools
import os

import pytest

from cluster import Cluster, settings
from s3 import S3


def pytest_runtest_setup(item):
    if item.get_closest_marker("root") and os.geteuid() != 0:
        pytest.skip("only root can cut links and mount disks")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """A failure that comes by chance can only be understood from its nodes' logs, and CI keeps nothing but its output."""
    report = yield
    if report.failed and (folder := item.funcargs.get("tmp_path")):
        for log in sorted([*folder.glob("*.log"), *folder.glob("*/logs/*.log")])[:12]:
            lines = log.read_text(errors="replace").splitlines()[-4:]
            report.sections.append((f"end of {log.relative_to(folder)}", "\n".join(line[:250] for line in lines)))
    return report


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Four workers and a coordinator, shared by the tests of one file. Do no harm to its nodes."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def db(cluster):
    """A connection to `cluster`, in autocommit."""
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def uncached(monkeypatch):
    """For a test whose point is that many identical queries each do their own work."""
    monkeypatch.setenv("PGOPTIONS", "-c berth.query_cache=off")


@pytest.fixture
def start_cluster(tmp_path, request):
    """Starts clusters of one test's own, taking `Cluster`'s arguments, and stops them when it ends."""
    numbers, started = itertools.count(), []
    with contextlib.ExitStack() as stack:

        def start(**options):
            if request.node.get_closest_marker("without_history"):
                options["flags"] = [*options.get("flags", ()), *settings(coordinator="query-history=false")]
            started.append(stack.enter_context(Cluster(tmp_path / f"cluster{next(numbers)}", **options)))
            return started[-1]

        yield start
    assert not [line for cluster in started for line in cluster.panics()]


@pytest.fixture
def s3(tmp_path, monkeypatch):
    """An S3 server with one empty bucket. `berth` commands find it by their environment; nodes do not have that."""
    with S3(tmp_path / "s3") as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture(autouse=True)
def one_archived_etcd_at_a_time(request):
    """An archive of etcd's data has its members' addresses in it, so two tests cannot start it at once."""
    if request.path.parent.name != "compat" or "etcd" not in request.node.name:
        yield
        return
    with open(__file__) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
