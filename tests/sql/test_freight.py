"""The freight queries, through the benchmark's own loader and checker. BERTH_TEST_SCALE=1 is the full size."""

import json
import os
import subprocess

import pytest

from cluster import ROOT, bench
from scale import SCALE, WORKER_COUNTS

DATA = ["--scale", SCALE, "--seed", 7]


@pytest.fixture(scope="module")
def answers(tmp_path_factory):
    folder = tmp_path_factory.mktemp("freight")
    command = [ROOT / "bench/run", "answers", *map(str, DATA), folder / "answers.json"]
    subprocess.run(command, env=os.environ | {"BERTH_BENCH_DIR": str(folder)}, check=True)
    for name, variants in json.loads((folder / "answers.json").read_text())["queries"].items():
        assert any(variant["rows"] for variant in variants), f"{name} finds nothing, so its check proves little"
    return folder / "answers.json"


@pytest.mark.parametrize("workers", WORKER_COUNTS)
def test_dashboards_equal_duckdb(start_cluster, answers, workers):
    cluster = start_cluster(workers=workers)
    bench("create", "--cluster", cluster.dir)
    bench("load", "--cluster", cluster.dir, *DATA)
    bench("check", "--cluster", cluster.dir, "--answers", answers)


def test_a_run_passes_on_all_the_data_and_is_void_on_half(cluster, answers, tmp_path):
    traffic = ["--cluster", cluster.dir, "--answers", answers, "--clients", 4, "--warm-up", 0, "--duration", 3]
    bench("create", "--cluster", cluster.dir, "--buckets", 64)
    bench("load", "--cluster", cluster.dir, *DATA, "--part", "0/2")
    assert "a wrong answer voids the run" in bench("run", *traffic, check=False).stderr

    bench("load", "--cluster", cluster.dir, *DATA, "--part", "1/2")
    bench("run", *traffic, "--json", tmp_path / "report.json")
    [report] = json.loads((tmp_path / "report.json").read_text())
    assert not report["errors"]
    assert {row["name"] for row in report["background"]} == {"commit", "census"}
    assert report["per_query"]["worker_cpu_ms"] > 0 and report["per_query"]["messages"] > 0
