"""Names in files that are nearly the same: the exact one wins, and one that may mean either is refused."""

import itertools

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ask, berth
from lakes import failure, parquet, text
from test_files_agree import lines, read  # noqa: F401

# ruff: noqa: F811

LOADS = ["COPY", "berth load"]


def test_ignore_spares_a_column_that_the_table_spells_exactly(db, tmp_path):
    (tmp_path / "old.csv").write_text("n,zip_code\n1,north\n")
    (tmp_path / "new.csv").write_text("n,zipcode\n2,south\n")
    db.execute("CREATE TABLE towns (n INT, zipcode TEXT)")
    db.execute(f"COPY towns FROM '{tmp_path}' (FORMAT csv, IGNORE 'zip_code')")
    stored = db.execute("SELECT zipcode FROM towns ORDER BY n").fetchall()
    assert stored == [(None,), ("south",)]


def test_a_folders_exact_name_wins_over_a_similar_one(db, tmp_path):
    (folder := tmp_path / "shop_name=corner").mkdir()
    pq.write_table(pa.table({"n": [1], "shopName": ["other"]}), folder / "part.parquet")
    db.execute("CREATE TABLE shops (n INT, shop_name TEXT)")
    db.execute(f"COPY shops (n, shop_name) FROM '{tmp_path}' (FORMAT parquet)")
    stored = db.execute("TABLE shops").fetchall()
    assert stored == [(1, "corner")]


@pytest.mark.parametrize(
    "lines",
    [['{"v":7}', '{"V":"a"}', '{"v":30,"V":"b"}'], ['{"v":30}', '{"v-":40}', '{"v+":50}']],
    ids=["case", "sign"],
)
def test_similar_keys_of_json_stay_apart(db, tmp_path, lines):
    (tmp_path / "lines.json").write_text("\n".join(lines))
    greatest = db.execute(f"SELECT max(v) FROM read_json('{tmp_path}')").fetchall()
    assert greatest == [(30,)]


def test_the_order_of_lines_does_not_matter(cluster, db, tmp_path):
    for at, objects in enumerate(itertools.permutations([{"t": 1}, {"T": 2.5}, {"t": 3, "T": 4}])):
        path = text(tmp_path / f"{at}.json", lines(*objects))
        [text(tmp_path / f"{at}/{n}.json", lines(it)) for n, it in enumerate(objects)]
        berth("load", "--url", cluster.url, "--table", f"made{at}", "--create", path)
        for source in f"read_json('{path}')", f"read_json('{tmp_path}/{at}')", f"made{at}":
            assert ask(db, f'SELECT sum(t), sum("T") FROM {source}') == [(4, 6.5)]


def test_a_query_has_a_column_for_each_spacing_and_says_so(db, tmp_path):
    text(tmp_path / "a.csv", "n,user_name\n1,a\n"), text(tmp_path / "b.csv", "n,UserName\n2,b\n")
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert ask(db, f"SELECT * FROM read_csv('{tmp_path}') ORDER BY n") == [(1, "a", None), (2, None, "b")]
    assert '"user_name" and "UserName" are two columns' in notices[0]
    query = f"SELECT * FROM read_csv('{tmp_path}', ignore => 'user_name') ORDER BY n"
    assert "UserName in the files may be a column of its own" in failure(db, query)
    assert ask(db, query.replace("ignore", "types => 'username text', ignore")) == [(1, None), (2, "b")]


@pytest.mark.parametrize("way", LOADS)
@pytest.mark.parametrize("name, ignored", [("card_number", "CARD_NUMBER"), ("CardNumber", "Card Number")])
def test_a_name_that_may_be_ignored_or_loaded_is_refused(read, way, name, ignored):
    got = read(way, "n INT, card_number TEXT", {"a.csv": f"n,{name}\n1,x\n"}, ignore=ignored)
    assert f"may be the column card_number, or the {ignored} that is to be ignored" in got


@pytest.mark.parametrize("way", LOADS)
@pytest.mark.parametrize("files", [{"a.csv": "n,Ab\n1,x\n"}, {"a.json": '{"Ab": "x"}'}, {"a.parquet": {"Ab": ["x"]}}])
def test_a_name_that_is_as_close_to_two_columns_is_refused(read, way, files):
    assert "Ab may be the column ab or AB" in read(way, 'n INT, ab TEXT, "AB" TEXT', files)


@pytest.mark.parametrize("way", LOADS)
def test_a_header_in_words_must_agree_with_its_folder(read, way):
    columns, path = "n INT, shop_name TEXT", "shop_name=corner/a.csv"
    assert read(way, columns, {path: "n,Shop Name\n1,corner\n"}) == [(1, "corner")]
    differing = {path: "n,Shop Name\n1,other\n"}
    assert "either may be the column shop_name" in read(way, columns, differing)
    assert read(way, columns, differing, ignore="shop_name") == [(1, "other")]
    assert read("COPY", columns, differing, ignore="Shop Name") == [(1, "corner")]


def test_a_list_of_columns_takes_no_similar_name_on_trust(db, tmp_path):
    db.execute("CREATE TEMP TABLE listed (n INT, username TEXT)")
    load = "COPY listed (n, username) FROM '{}' (FORMAT {})".format
    path = parquet(tmp_path / "a.parquet", {"n": [1], "user_name": ["a"]})
    assert "may be the column username, or one that is not listed" in failure(db, load(path, "parquet"))
    objects = [{"n": 1, "USERNAME": "a"}, {"n": 2, "username": "b", "USERNAME": "c"}]
    for order in 1, -1:
        db.execute("TRUNCATE listed; " + load(text(tmp_path / f"{order}.json", lines(*objects[::order])), "json"))
        assert ask(db, "SELECT username FROM listed ORDER BY n") == [(None,), ("b",)]
    late = lines(objects[0] | {"pad": "x" * 9999}) * 2000 + lines(objects[1])
    assert "has both USERNAME and username" in failure(db, load(text(tmp_path / "late.json", late), "json"))


@pytest.mark.parametrize("way", LOADS)
def test_a_field_and_its_folder_may_spell_one_value_differently(read, way):
    files = {"ship_month=01/is_paid=true/a.csv": "Ship Month,Is Paid\n1,TRUE\n"}
    assert read(way, "ship_month INT, is_paid BOOLEAN", files) == [(1, True)]


def test_a_header_matches_without_the_column_whose_field_is_ignored(read):
    assert read("COPY", "a INT, b INT", {"a.csv": "a,B\n1,2\n"}, ignore="B", header="match") == [(1, None)]


@pytest.mark.parametrize("way", ["COPY", "query"])
def test_a_folder_gives_the_column_whose_field_is_ignored(read, way):
    assert read(way, "a INT, b INT", {"b=4/a.csv": "a,B\n1,2\n"}, ignore="B") == [(1, 4)]


def test_a_folder_is_not_set_aside_by_another_tables_column(read):
    files = dict.fromkeys(["x/_load_day=1/a.csv", "y/day=2/a.csv"], "a\n1\n")
    assert "may be a part of the data" in read("COPY", "a INT", files)


def test_a_folder_is_set_aside_by_one_that_has_no_rows(read):
    assert read("COPY", "a INT", {"_old_day=1/a.json": '{"a": 1}', "day=1/a.json": ""}) == []


@pytest.mark.parametrize("way", LOADS)
def test_an_ignored_name_is_searched_for_past_the_starts_of_the_files(read, way):
    start = lines({"ssn": "x" * 999}) * 200
    files = {f"z{at}.json": "" for at in range(200)} | {"a.json": start}
    assert "may be the column ssn, or the SSN" in read(way, "ssn TEXT", files, ignore="SSN")
    files["a.json"] += lines({"ssn": "y", "SSN": "z"})
    assert read(way, "ssn TEXT", files, ignore="SSN") == [("x" * 999,)] * 200 + [("y",)]


@pytest.mark.parametrize(
    "unlisted, files",
    [
        (", username TEXT", {"a.csv": "n,username\n1,x\n"}),
        (', "USER_NAME" TEXT', {"a.json": lines({"n": 1, "USER_NAME": "x"})}),
        ("", {"a.json": lines({"n": 1, "USER_NAME": "x"}), "b.json": lines({"user_name": None, "USER_NAME": "x"})}),
        ("", {"a.csv": "n,username\n1,x\n", "b.csv": "n,user_name,username\n1,,x\n"}),
    ],
)
def test_a_list_of_columns_takes_no_name_that_is_known_to_be_another_column(db, tmp_path, unlisted, files):
    [text(tmp_path / name, content) for name, content in files.items()]
    db.execute(f"CREATE TEMP TABLE people (n INT, user_name TEXT{unlisted})")
    db.execute(f"COPY people (n, user_name) FROM '{tmp_path}' (FORMAT {'csv, HEADER' if 'a.csv' in files else 'json'})")
    assert ask(db, "SELECT count(*), count(user_name) FROM people") == [(len(files), 0)]


@pytest.mark.parametrize("way", [*LOADS, "query"])
def test_words_that_only_upper_case_makes_equal_stay_apart(read, way):
    files = {"a.csv": "n,m,Masse\n1,1,2\n", "b.csv": "n,m,Maße\n2,2,3x4\n"}
    assert read(way, "n INT, m INT, masse TEXT, maße TEXT", files) == [(1, 1, "2", None), (2, 2, None, "3x4")]


def test_a_similar_field_does_not_stand_in_for_a_folders_column(read):
    got = read("berth load", "user_name TEXT, username TEXT", {"user_name=ann/a.csv": "username\na17\n"})
    assert "user_name is only in the name of its folder" in got


def test_a_column_of_parquet_must_agree_with_its_folder(read):
    load = lambda month: read("berth load", "ship_month INT", {"ship_month=01/a.parquet": {"ShipMonth": [month]}})
    assert load(1) == [(1,)] and "either may be the column ship_month" in load(2)


def test_a_midnight_agrees_with_its_folders_date(cluster, db, tmp_path):
    (folder := tmp_path / "sail_day=2024-01-20").mkdir()
    pq.write_table(pa.table({"Sail Day": pa.array(["2024-01-20"]).cast(pa.timestamp("us"))}), folder / "a.parquet")
    db.execute("CREATE TABLE sailings (sail_day DATE)")
    cluster.load("sailings", folder / "a.parquet")
    assert db.execute("SELECT sail_day::text FROM sailings").fetchall() == [("2024-01-20",)]
