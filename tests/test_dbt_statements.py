"""Statements that dbt sends for an incremental model."""

from cluster import ask
from known_bugs import expect, known_bug


@known_bug("information_schema.role_table_grants is missing")
def test_a_models_grants_are_listed(db):
    db.execute("CREATE ROLE bi; CREATE TABLE granted (n INT); GRANT SELECT ON granted TO bi")
    listed = ask(db, "SELECT privilege_type FROM information_schema.role_table_grants WHERE grantee = 'bi'")
    expect(listed == [("SELECT",)], listed)


@known_bug("a column that became the bucket key by default cannot be dropped")
def test_a_first_column_is_replaced_by_a_wider_one(db):
    db.execute("CREATE TABLE widened AS SELECT 'a'::varchar(8) AS name, 1 AS n")
    db.execute("ALTER TABLE widened ADD wider VARCHAR(20); UPDATE widened SET wider = name")
    expect(ask(db, "ALTER TABLE widened DROP name CASCADE") is None)
