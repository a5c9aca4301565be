"""A slice of views_and_cache.py, which runs any number of seeds."""

from concurrent.futures import ThreadPoolExecutor

import views_and_cache


def test_views_and_the_cache_change_no_answer(start_cluster, monkeypatch):
    monkeypatch.setenv("BERTH_RESULT_CACHE", "64MiB")
    cluster = start_cluster(workers=4, flags=["--coordinator-set", "seal-after=2s"])
    with ThreadPoolExecutor(6) as pool:
        counts = views_and_cache.run_seeds(cluster.coordinators[0], range(6), pool)
    assert not counts["failures"]
    # Without these, the test would compare the table with itself, or nothing with nothing.
    share = lambda name: counts[name] / counts["queries"]
    assert share("rewritten") >= 0.2 and share("runs hit cached partials") >= 0.1 and share("with rows") >= 0.7, counts
    assert counts["rewritten, with ragged ends"] >= 15 and counts["changes by DELETE"] >= 5, counts
