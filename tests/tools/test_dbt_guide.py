"""The macros and the model of docs/dbt.md, as they are written."""

import re
import shutil
from pathlib import Path

from cluster import ROOT

CONTRACT = """
models:
  - name: contracted
    config: {materialized: table, contract: {enforced: true}, meta: {layout: "buckets = 5"}}
    columns: [{name: id, data_type: integer, constraints: [{type: primary_key}]}]
"""


def test_models_get_their_layouts_and_leave_no_copies(cluster, login, run, tmp_path):
    leave_out = shutil.ignore_patterns("models", "snapshots")
    project = shutil.copytree(Path(__file__).parent / "dbt", tmp_path / "project", ignore=leave_out)
    layout, model, purge = re.findall(r"(?ms)^```jinja\n(.*?)^```", (ROOT / "docs/dbt.md").read_text())
    files = {
        "macros/berth_layout.sql": layout + purge,
        "models/daily_calls.sql": model,
        "models/contracted.sql": "select id from {{ ref('calls') }}",
        "models/contracted.yml": CONTRACT,
        "models/small.sql": "{{ config(materialized='table', meta={'layout': 'replicated = true'}) }} select 1 as n",
        "models/plain.sql": "{{ config(materialized='table') }} select 1 as n",
    }
    for name, text in files.items():
        (project / name).parent.mkdir(exist_ok=True)
        (project / name).write_text(text)
    variables = {f"DBT_{name.upper()}": login[name] for name in ("host", "port", "user", "password")}
    for step in "build", "run":
        run("dbt", step, "--project-dir", project, "--profiles-dir", project, **variables)

    options = dict(cluster.sql("SELECT relname, reloptions FROM pg_class WHERE relkind = 'r'"))
    assert {"buckets=32", "partition_by=day", "primary_key=day,port"} <= set(options["daily_calls"])
    assert {"buckets=5", "primary_key=id"} <= set(options["contracted"])
    assert "replicated=true" in options["small"] and "buckets=4" in options["plain"]
    assert cluster.sql("SELECT sum(tonnes) FROM marts.daily_calls") == [(84.5,)]
    assert cluster.sql("SELECT * FROM system.dropped_tables") == []
