"""What one file of a load shows must not change how another is read."""

from decimal import Decimal

import pytest

from cluster import ask
from lakes import text


@pytest.fixture
def load(db, tmp_path):
    def loaded(files, options=""):
        for name, content in files.items():
            text(tmp_path / name, content)
        db.execute("CREATE TEMP TABLE fees (k TEXT, tax NUMERIC, fee NUMERIC)")
        return ask(db, f"COPY fees FROM '{tmp_path}' (FORMAT csv{options})") or ask(db, "SELECT max(fee) FROM fees")

    return loaded


def test_a_file_with_points_keeps_them_beside_one_with_commas(load):
    most = load({"a.csv": 'k,tax,fee\na,"0,5","0,5"\n', "b.csv": "k,tax,fee\nb,0.5,3.125\n"})
    assert most == [(Decimal("3.125"),)]


def test_a_folders_number_has_a_point(load):
    most = load({"fee=3.125/a.csv": "k;tax\na;0,5\n"}, ", DECIMAL_MARK comma")
    assert most == [(Decimal("3.125"),)]


def test_an_empty_marker_hides_no_partition(load):
    most = load({"_day=1/a.csv": "k,tax,fee\na,1,3\n", "ready": ""})
    assert most == [(3,)]


def test_a_late_fraction_is_read_beside_another_file(load):
    header = "k\ttax\tfee\n"
    most = load({"a.csv": header + "a\t0\t\n", "b.csv": header + f"{'b' * 200}\t0\t0\n" * 110_000 + "b\t0\t0,5\n"})
    assert most == [(Decimal("0.5"),)]


def with_late_commas(delimiter):
    content = "k;tax;fee\n" + f"{'k' * 200};0;0\n" * 500 + 'k;0;"0,5"\nk;0;1.250\n'
    return {f"{at}.csv": content.replace(";", delimiter) for at in range(130)}


def test_files_that_all_show_their_commas_late_are_read(load):
    assert load(with_late_commas("\t")) == [(1250,)]


def test_late_decimal_commas_are_found_between_commas_too(load):
    assert load(with_late_commas(",")) == [(1250,)]
