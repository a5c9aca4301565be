"""What still fails during an upgrade."""

from cluster import ask
from known_bugs import expect, known_bug
from test_upgrade import earlier, half_upgraded, released  # noqa: F401


@known_bug("during an upgrade from 0.1.0, a view is stored with SQL that 0.1.0 lacks")
def test_a_new_view_is_refused_or_read_by_both_builds(half_upgraded):  # noqa: F811
    _, old, new = half_upgraded
    query = "SELECT k FROM t WHERE k = ANY ((SELECT 1) UNION (SELECT 2))"
    assert ask(new, query) == [(1,)] != ask(old, query)
    if (refusal := ask(new, f"CREATE VIEW v AS {query}")) != "0A000":
        assert (refusal, ask(new, "TABLE v")) == (None, [(1,)])
        expect((rows := ask(old, "TABLE v")) == [(1,)], rows)
