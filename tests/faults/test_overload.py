"""How many answers a second remain is measured by `scripts/faults overload`."""

import asyncio

import pytest

import abandon
import overload
from cluster import wait_until

OVERHEAD_MIB = 256


@pytest.mark.usefixtures("uncached")
def test_too_many_queries_end_in_answers_or_busy(start_cluster):
    limits = ["--coordinator-set", "waiting-max=32", "--coordinator-set", "wait-max=5s"]
    cluster = start_cluster(workers=3, coordinators=2, flags=overload.FLAGS + limits)
    overload.create(cluster)
    traffic = overload.Traffic(cluster)

    async def flood():
        await traffic.waiting_clients(count=400, queries_each=5)
        await traffic.ask()
        await traffic.close()

    asyncio.run(flood())
    outcomes = [what for *_, what in traffic.outcomes]
    assert set(outcomes) == {"answer", "53000"} and outcomes[-1] == "answer"
    wait_until(lambda: not abandon.holdings(cluster.workers), "the workers to be idle")
    for node in cluster.coordinators + cluster.workers:
        assert node.metric("berth_process_peak_resident_bytes") < (overload.WORKER_MEMORY_MIB + OVERHEAD_MIB) << 20
