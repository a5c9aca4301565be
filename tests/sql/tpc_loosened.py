"""Looser conditions for the TPC-DS queries that find nothing in a tenth of scale 1.

That data has one store, one warehouse and few items, and two empty answers are equal whatever the plan does.
"""

import re

ANY_STORE = {"s_store_name = 'ese'": "s_store_name <> ''"}
ANY_MAKER = {r"i_manufact_id (= \d+|IN \(.*?\))": "i_manufact_id > 0"}
SHIPPED_TWO_WAYS = {"warehouse_sk": "ship_mode_sk", r"(ca_state|cc_county|web_company_name) = '.*?'": r"\1 <> ''"}
ANY_DATE = {r"d_moy (= \d+|BETWEEN \d+ AND \d+( \+ 3)?)": "d_moy > 0", r"d_year (= \d+|IN \(.*?\))": "d_year > 0"}

# For each query, patterns and their replacements.
TPCDS = {
    4: {r"END > CASE": "END <> CASE"},
    8: {r"count\(\*\) > 10": "count(*) > 0", r"1, 2\) =": "1, 2) <>"},
    16: SHIPPED_TWO_WAYS,
    24: {"s_zip = ca_zip": "s_zip < ca_zip", "s_market_id=8": "s_market_id > 0"},
    25: ANY_DATE,
    29: ANY_DATE,
    32: ANY_MAKER,
    37: ANY_MAKER,
    41: {r"738 AND 738\+40": "1 AND 1000", r"(i_units|i_size) =": r"\1 <>"},
    44: {"ss_store_sk = 4": "ss_store_sk = 1"},
    54: {
        "ca_county = s_county": "ca_county <> s_county",
        "i_class = ": "i_class <> ",
        "ca_state = s_": "ca_state <> s_",
    },
    58: {r"0\.9 \*": "0.1 *", r"1\.1 \*": "10 *"},
    64: {"i_color IN": "i_color NOT IN", r"BETWEEN 64( \+ 1)? AND": "BETWEEN 0 AND"},
    65: {r"0\.1 \*": "0.9 *"},
    73: {"cnt BETWEEN 1 AND 5": "cnt BETWEEN 1 AND 10"},
    82: ANY_MAKER,
    83: {r"d_date IN \('2000-06-30'.*?\)": "d_year = 2000"},
    85: {r"_status = ('.*?'|cd2\.\w+)": "_status <> ''", "ca_state IN": "ca_state NOT IN"},
    88: ANY_STORE,
    90: {"BETWEEN 5000 AND 5200": "> 0"},
    91: ANY_DATE | {"ca_gmt_offset = -7": "ca_gmt_offset < 0"},
    92: ANY_MAKER,
    93: {"= 'reason 28'": "<> 'reason 28'"},
    94: SHIPPED_TWO_WAYS,
    95: SHIPPED_TWO_WAYS,
    96: ANY_STORE,
}


def loosened(sql, changes, width):
    """Among more rows the published order leaves ties, which all `width` columns then break."""
    for pattern, replacement in changes.items():
        sql, count = re.subn(pattern.replace(" ", r"\s+"), replacement, sql, flags=re.DOTALL)
        assert count, f"the query has no {pattern}"
    body, end = re.fullmatch(r"(.*?)(\s*(?:LIMIT 100)?\s*;\s*)", sql, flags=re.DOTALL).groups()
    return body + "".join(f", {column + 1}" for column in range(width) if "ORDER BY" in body) + end
