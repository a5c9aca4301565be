"""docs/moving-in.md, run as it is written."""

import datetime
import re
import shutil
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import ROOT
from lakes import iceberg_catalog, parquet


def test_the_guide_moves_a_lake_in_and_out(cluster, db, tmp_path):
    keys = {"customer_id": [1, 1, 2], "shipment_id": [10, 11, 12]}
    rows = pa.table(keys | {"booked_on": [datetime.date(2026, 3, 4)] * 3, "route": [{"origin": "NOOSL"}] * 3})
    with iceberg_catalog(tmp_path) as catalog:
        catalog.create_table("n.t", rows.schema).append(rows)
    shutil.move(tmp_path / "n/t", tmp_path / "shipments")
    parquet(tmp_path / "charges/year=2026/0.parquet", keys | {"amount": [Decimal("1.50"), Decimal("2.25"), None]})

    page = (ROOT / "docs/moving-in.md").read_text().replace("/mnt/lake", str(tmp_path))
    of_admin, *of_mover = re.findall(r"(?ms)^```sql\n(.*?)^```", page)
    db.execute(of_admin)
    with cluster.connect(user="mover", password="choose one") as mover:
        cursors = [mover.execute(statement) for statement in "".join(of_mover).split(";\n")[:-1]]
        busiest, _, bad, progress, lacking, dashboard = (it.fetchall() for it in cursors if it.description)
    assert busiest == [(1, 2), (2, 1)]
    assert [line for _, line, _ in bad] == [3] and lacking == [(2, 12, None, 2026)]
    assert {state for state, _ in progress} == {"finished"}
    assert dashboard == [("2026-03", "NOOSL", Decimal("3.75"))]
    assert pq.read_table(tmp_path / "exports/shipments").sort_by("shipment_id").select(list(keys)).to_pydict() == keys
