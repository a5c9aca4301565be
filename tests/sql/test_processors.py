"""Vectorised loops are chosen by what the processor has. An emulator runs those that this one would not choose.

It also refuses every instruction that its processor lacks.
"""

import platform
import shutil

import pytest

import differential
import stored_forms
from cluster import settings, wait_until

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="elsewhere each loop is compiled once")


@pytest.fixture(params=["Haswell", "qemu64"], ids=["avx2", "baseline"])
def mixed(request, start_cluster):
    """Two workers on an older processor and one on this one, which must agree on every hash."""
    emulator = shutil.which("qemu-x86_64")
    assert emulator, "install qemu-user"
    cluster = start_cluster(workers=3, flags=settings(worker="threads=2", coordinator="seal-after=100ms"))
    for worker in cluster.workers[1:]:
        worker.argv = [emulator, "-cpu", request.param, *worker.argv]
        worker.restart(wait=False)
    for worker in cluster.workers:
        worker.wait_healthy()
    wait_until(lambda: cluster.sql("SELECT count(*) FROM system.workers WHERE state <> 'down'") == [(3,)], "workers")
    yield cluster
    # Queries outlive a worker that meets an illegal instruction.
    assert all(worker.is_running() for worker in cluster.workers)


def test_every_stored_form_gives_the_references_answers(mixed):
    def await_seals():
        wait_until(lambda: any(worker.metric("berth_seals_total") for worker in mixed.workers), "a seal")

    with mixed.connect() as db:
        assert not "\n".join(stored_forms.failures(db, 0, await_seals))


def test_joins_and_sorts_give_the_references_answers(mixed):
    counts, reports = differential.run_seed(mixed.url, 0)
    assert not reports, "\n".join(reports)
    assert counts["equal"] >= 0.5 * differential.QUERIES_PER_SEED, counts
