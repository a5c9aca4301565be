"""Random queries of the shapes that have plans of their own when they are large, and the settings that force those."""

import overrides
import random_queries
from random_expressions import Value, column, expression, ordering, predicate
from random_queries import Query, select

#: What EXPLAIN ANALYZE says when each of those plans has run.
MARKS = {
    "ranges": "range shuffle",
    "bins": "histogram_bin(",
    "swapped join": "sides are swapped",
    "spread join": "hot key is spread",
    "skew splits": "skew splits",
}
FRACTIONS = ["0.5", "0", "1", "0.25", "0.75", "0.125"]


def query(tape, tables):
    tape.rewind()
    return _Builder(tables).statement(tape)


def settings(rng):
    return (
        overrides.draw(rng) | {"berth.always_split": "on"} | ({"berth.join": "shuffle"} if rng.random() < 0.7 else {})
    )


class _Builder(random_queries.Builder):
    def statement(self, tape):
        body = tape.pick([self.page, self.percentiles, self.ranks, self.joined], [2, 2, 2, 3])(tape)
        if body.rows > random_queries.MOST_ANSWER_ROWS:
            body = self.summary(self.aliased(body))
        return Query(body.sql, body.ordered, False)

    def page(self, tape):
        source = self.filtered(tape, tape.pick([0, 1], [3, 1]))
        values = [column(tape, source.columns, ["int", "decimal", "float"]), column(tape, source.columns)]
        body = select(values, source.sql, source.rows)
        limit, offset = tape.pick([1, 3, 20, "ALL"]), int(source.rows * tape.pick([0.5, 0, 0.1, 0.9, 1]))
        sql = f"{body.sql} ORDER BY {ordering(tape, ['c0', 'c1'])} LIMIT {limit} OFFSET {offset}"
        return body._replace(sql=sql, rows=source.rows if limit == "ALL" else limit, ordered=True)

    def percentiles(self, tape):
        source = self.filtered(tape, tape.pick([0, 1], [3, 1]))
        keys = [column(tape, source.columns, ["bool", "int", "text"])] * tape.chance(0.5)
        keys = [key for key in keys if key in source.columns]
        calls = [self.percentile(tape, source.columns) for _ in range(tape.pick([1, 2]))]
        rest = source.sql + "".join(f" GROUP BY {key.sql}" for key in keys)
        return select(keys + calls, rest, 30)

    def percentile(self, tape, scope):
        function, value = "percentile_disc", expression(tape, scope, tape.pick(["int", "decimal", "date"]))
        if not any(source.sql in value.sql for source in scope):
            return Value("count(*)", "int")
        if value.kind == "int" and tape.chance(0.6):
            function, value = "percentile_cont", Value(f"CAST({value.sql} % 1000 AS DOUBLE PRECISION)", "float")
        # DuckDB rounds the other way for a descending `percentile_disc`.
        direction = " DESC" * (function == "percentile_cont" and tape.chance(0.3))
        call = f"{function}({tape.pick(FRACTIONS)}) WITHIN GROUP (ORDER BY {value.sql}{direction})"
        return Value(call + (f" FILTER (WHERE {predicate(tape, scope)})" if tape.chance(0.2) else ""), value.kind)

    def ranks(self, tape):
        return self.windows(tape, tape.pick([0, 1], [3, 1]))

    def joined(self, tape):
        source = self.join(tape.child("source"), tape.pick([1, 2], [3, 1]))
        values = [column(tape, source.columns) for _ in range(3)]
        return select(values, f"FROM {source.sql}", source.rows)
