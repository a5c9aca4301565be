"""The few forms that a BI tool writes differently for each engine. Berth gets PostgreSQL's."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Statement:
    text: str
    # The type's number and the text of each value that is bound.
    parameters: tuple[tuple[int, str], ...] = ()


@dataclass(frozen=True)
class Dialect:
    # For the others, the ends of a window are worked out here and sent as literals.
    is_postgres: bool
    percentile: str
    month_label: str
    # The two terms of a symmetric aggregate: a large number that stands for a key, and a value in millionths.
    key_digest: str
    millionths: str

    def symmetric_sum(self, value: str, key: str) -> str:
        """Looker's sum of a value once for each key, however often a join repeats its row."""
        digest = self.key_digest.format(key=key)
        total = f"SUM(DISTINCT {self.millionths.format(value=value)} + {digest}) - SUM(DISTINCT {digest})"
        return f"COALESCE(CAST(({total}) AS DOUBLE PRECISION) / CAST((1000000*1.0) AS DOUBLE PRECISION), 0)"


POSTGRES = Dialect(
    True,
    "PERCENTILE_CONT({part}) WITHIN GROUP (ORDER BY {value})",
    "TO_CHAR({time}, 'YYYY-MM')",
    "('x' || MD5({key}::varchar))::bit(64)::bigint::DECIMAL(65,0) * 18446744073709551616"
    " + ('x' || SUBSTR(MD5({key}::varchar), 17))::bit(64)::bigint::DECIMAL(65,0)",
    "CAST(FLOOR(COALESCE({value}, 0) * (1000000*1.0)) AS DECIMAL(65,0))",
)
DUCKDB = Dialect(
    False,
    "quantile_cont(CAST({value} AS DOUBLE), {part})",
    "strftime({time}, '%Y-%m')",
    "CAST(md5_number({key}::varchar) >> 36 AS HUGEINT)",
    "CAST(COALESCE({value}, 0) * 1000000 AS HUGEINT)",
)
CLICKHOUSE = Dialect(
    False,
    "quantileExactInclusiveOrNull({part})(toFloat64({value}))",
    "formatDateTime({time}, '%Y-%m')",
    "toInt128(bitShiftRight(reinterpretAsUInt128(MD5(toString({key}))), 36))",
    "toInt128(COALESCE({value}, 0) * 1000000)",
)
