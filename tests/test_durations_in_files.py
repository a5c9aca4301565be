"""A duration in a file is what its writer meant, or an error, by every way of loading. `durations.rs` tests each spelling."""

import csv
import json
from datetime import timedelta
from urllib.parse import quote

import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ask, berth
from lakes import failure, parquet, text
from test_parquet_bounds import edit_footer

WAYS = [(way, format) for way in ("berth load", "COPY", "query") for format in ("csv", "json", "parquet")]
SPANS = [timedelta(hours=hours, microseconds=us) for hours in (-50, -2, 0, 36) for us in (0, 1500)]
MEANT = {
    str(write(span)): span for span in SPANS for write in (str, pd.Timedelta, lambda it: pd.Timedelta(it).isoformat())
}
MEANT |= {
    "1.12:00:00": timedelta(hours=36),
    "-1.02:00:00.5000000": -timedelta(hours=26, seconds=0.5),
    "-1h30m0s": -timedelta(minutes=90),
    "-01 02:00:00.000000": -timedelta(hours=26),
    "1-02:00:00": timedelta(hours=26),
}


def write(folder, format, values):
    rows = [{"id": id, "took": value} for id, value in enumerate(values)]
    if format == "folders":
        for row in rows:
            parquet(folder / f"took={quote(row['took'])}/a.parquet", {"id": [row["id"]]})
    elif format == "parquet":
        parquet(folder / "a.parquet", pd.DataFrame(rows))
    elif format == "json":
        text(folder / "a.jsonl", "\n".join(map(json.dumps, rows)))
    else:
        with text(folder / "a.csv", "id,took\n").open("a") as file:
            csv.writer(file, lineterminator="\n").writerows(enumerate(values))


@pytest.fixture(params=[*WAYS, ("COPY", "folders"), ("query", "folders")], ids=" ".join)
def load(request, cluster, db, tmp_path_factory):
    """Gives the stored values, or the error."""
    way, format = request.param

    def load(values, unit=None):
        write(folder := tmp_path_factory.mktemp("durations"), format, values)
        db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT, took INTERVAL) WITH (buckets = 1)")
        kind = "parquet" if format == "folders" else format
        try:
            if way == "COPY":
                db.execute(f"COPY t FROM '{folder}' (FORMAT {kind}{f', DURATION_UNIT {unit}' if unit else ''})")
            elif way == "query":
                options = "types => 'took interval'" + (f", duration_unit => '{unit}'" if unit else "")
                db.execute(f"INSERT INTO t SELECT id, took FROM read_{kind}('{folder}', {options})")
            else:
                flags = ["--duration-unit", unit] if unit else []
                if (
                    done := berth("load", "--url", cluster.url, "--table", "t", *flags, folder, check=False)
                ).returncode:
                    return done.stderr
        except psycopg.Error as error:
            return str(error)
        return [took for (took,) in ask(db, "SELECT took FROM t ORDER BY id")]

    return load


def test_a_duration_is_what_its_writer_meant(load):
    assert load(list(MEANT)) == list(MEANT.values())


def test_one_with_two_readings_is_refused_until_an_option_settles_it(load):
    assert "-1 22:00:00 may be negative as a whole" in load(["-1 22:00:00"])
    assert "(1:30:00) is no duration" in load(["(1:30:00)"])
    assert "3:45 may begin with hours or with minutes" in load(["3:45"])
    assert "1-02 may be days and hours, or years and months" in load(["1-02"])
    assert load(["1-02"], "days") == [timedelta(hours=26)]
    assert load(["3:45", "1.5"], "minutes") == [timedelta(seconds=225), timedelta(seconds=90)]


def test_a_number_of_json_has_no_unit_of_its_own(db, tmp_path):
    text(tmp_path / "a.jsonl", '{"took": 90000}')
    query = f"SELECT * FROM read_json('{tmp_path}', types => 'took interval'"
    assert "90000 has no unit: give DURATION_UNIT" in failure(db, query + ")")
    assert ask(db, query + ", duration_unit => 'milliseconds')") == [(timedelta(seconds=90),)]


@pytest.mark.parametrize("kind", ["BIGINT", "NUMERIC", "BIGINT[]"])
def test_parquets_durations_become_numbers_only_of_a_named_unit(cluster, db, tmp_path, kind):
    for unit, count in ("s", 90), ("ms", 90_000):
        took = pa.array([count], pa.duration(unit))
        parquet(tmp_path / f"{unit}.parquet", {"took": pa.ListArray.from_arrays([0, 1], took) if "[" in kind else took})
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (took {kind}) WITH (buckets = 1)")
    load = lambda *flags: berth("load", "--url", cluster.url, "--table", "t", *flags, tmp_path, check=False).stderr
    assert "a number has no unit: give --duration-unit" in load()
    assert "a number has no unit: give DURATION_UNIT" in failure(db, f"COPY t FROM '{tmp_path}' (FORMAT parquet)")
    assert "in Minutes" in load("--duration-unit", "minutes")
    assert load("--duration-unit", "seconds") == ""
    db.execute(f"COPY t FROM '{tmp_path}' (FORMAT parquet, DURATION_UNIT seconds)")
    assert ask(db, "TABLE t") == [([90] if "[" in kind else 90,)] * 4


def test_a_stream_of_arrow_makes_no_number_of_a_duration(db):
    rows, stream = pa.table({"took": pa.array([90], pa.duration("ms"))}), pa.BufferOutputStream()
    with pa.ipc.new_stream(stream, rows.schema) as writer:
        writer.write(rows)
    db.execute("CREATE TEMP TABLE own (took BIGINT)")
    with pytest.raises(psycopg.DataError), db.cursor().copy("COPY own FROM STDIN (FORMAT arrow)") as copy:
        copy.write(stream.getvalue().to_pybytes())


@pytest.mark.parametrize("unit", ["ns", "us", "s"])
def test_fastparquets_times_of_day_are_durations(db, tmp_path, unit):
    times = pa.array([span // timedelta(microseconds=1) for span in SPANS]).cast(pa.time64("us"))
    pandas = {"columns": [{"name": "took", "numpy_type": f"timedelta64[{unit}]"}], "index_columns": []}
    with pq.ParquetWriter(path := tmp_path / "a.parquet", pa.schema({"took": times.type}), store_schema=False) as file:
        file.write(pa.table({"took": times}))
        file.add_key_value_metadata({"pandas": json.dumps(pandas)})
    query = f"SELECT took FROM read_parquet('{edit_footer(path, 'fastparquet-python')}') ORDER BY 1"
    if unit == "s":
        assert "has lost the unit" in failure(db, query)
    else:
        assert ask(db, query) == [(span,) for span in SPANS]


@pytest.mark.parametrize("values", [[90], [1.5], [b"1.12:00:00"]], ids=str)
def test_parquets_numbers_and_bytes_are_no_durations(db, tmp_path, values):
    db.execute("CREATE TEMP TABLE own (took INTERVAL)")
    assert "took" in failure(db, f"COPY own FROM '{parquet(tmp_path / 'a.parquet', {'took': values})}'")


@pytest.mark.parametrize(
    ("rows", "mark", "seconds"),
    [
        ("2,5;1.500|1;1,5|1;1.000,5 s|1;00:00:01.500|1;PT1.500S", "comma", [1500, 1.5, 1000.5, 1.5, 1.5]),
        ("2,5;1.500|1;1,500 s", "point", [1.5, 1500]),
        ("2,5;1.500|1;2,5 min", None, [1500, 150]),
        ("2,5;1m1.500s|1;2.5s", None, [61.5, 2.5]),
        ("2,5;1.500|1;900", None, None),
        ("2,5;1.234 days", None, None),
        ("2,5;2.5 s", "comma", None),
    ],
)
def test_an_amount_is_read_by_the_decimal_mark(db, tmp_path, rows, mark, seconds):
    text(tmp_path / "a.csv", "tonnes;took\n" + rows.replace("|", "\n"))
    options = "types => 'tonnes text, took interval', duration_unit => 'seconds'"
    query = f"SELECT took FROM read_csv('{tmp_path}', {options}{f', decimal_mark => {mark!r}' if mark else ''})"
    if seconds:
        assert ask(db, query) == [(timedelta(seconds=it),) for it in seconds]
    else:
        assert "DECIMAL_MARK" in failure(db, query)


def test_a_neighbours_decimal_commas_cast_doubt_on_an_amount(db, tmp_path):
    text(tmp_path / "a.csv", "id|took\n1|1.500 s\n")
    text(tmp_path / "b.csv", "id|took\n2|2,5 s\n")
    assert "may be a fraction" in failure(db, f"SELECT * FROM read_csv('{tmp_path}', types => 'took interval')")
