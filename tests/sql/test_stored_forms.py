"""Filters, keys and aggregates give DuckDB's answers, in whatever form their columns are stored."""

import pytest

import stored_forms
from cluster import wait_until


@pytest.mark.parametrize("seed", range(3))
def test_random_aggregates_over_every_stored_form(start_cluster, seed):
    # With the smaller cache, most columns are decoded for one query alone.
    cache = ["--worker-set", "cache=1MiB"] if seed % 2 else []
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "seal-after=100ms", *cache])

    def await_seals():
        wait_until(lambda: any(worker.metric("berth_seals_total") for worker in cluster.workers), "a seal")

    with cluster.connect() as db:
        assert not "\n".join(stored_forms.failures(db, seed, await_seals))
