"""dbt with its PostgreSQL adapter. Each step runs twice, since the second time replaces what the first has made."""

import json
import shutil
from pathlib import Path


def test_every_step_twice(cluster, login, run, tmp_path):
    project = shutil.copytree(Path(__file__).parent / "dbt", tmp_path / "project")
    variables = {f"DBT_{name.upper()}": login[name] for name in ("host", "port", "user", "password")}

    def every_step():
        for step in ("seed", "run", "snapshot", "test", "docs generate"):
            run("dbt", *step.split(), "--project-dir", project, "--profiles-dir", project, **variables)

    every_step()
    assert cluster.sql("SELECT * FROM marts.heavy_by_port ORDER BY 1") == [("OSL", 1), ("RTM", 1)]
    seed = project / "seeds/calls.csv"
    seed.write_text(
        seed.read_text().replace("2,OSL,4,2026-01-02", "2,OSL,6,2026-02-02") + "4,RTM,1,2026-02-03 08:00:00\n"
    )
    every_step()

    assert cluster.sql("SELECT * FROM marts.heavy_by_port ORDER BY 1") == [("OSL", 2), ("RTM", 1)]
    assert cluster.sql("SELECT * FROM marts.by_port ORDER BY 1") == [("OSL", 16.5), ("RTM", 71)]
    for model in ("replaced", "merged"):
        assert cluster.sql(f"SELECT id, tonnes FROM marts.{model} ORDER BY 1") == [(1, 10.5), (2, 6), (3, 70), (4, 1)]
    versions = "SELECT tonnes, dbt_valid_to IS NULL FROM marts.history WHERE id = 2 ORDER BY 1"
    assert cluster.sql(versions) == [(4, False), (6, True)]
    cleaned = json.loads((project / "target/catalog.json").read_text())["nodes"]["model.harbour.cleaned"]
    assert cleaned["metadata"]["comment"] == "One row for each call"
    assert cleaned["columns"]["id"]["comment"] == "The call's number"
