import base64
import http.client
import json
import ssl


def send(access, path, body, login):
    context = ssl.create_default_context(cafile=access.authority)
    connection = http.client.HTTPSConnection(access.coordinator.http.removeprefix("http://"), context=context)
    headers = {"Content-Type": "application/json"}
    if login:
        headers["Authorization"] = "Basic " + base64.b64encode(":".join(login).encode()).decode()
    connection.request("POST", path, json.dumps(body), headers)
    return connection


def post(access, path, body, login=None):
    reply = send(access, path, body, access.admin if login is None else login).getresponse()
    return reply.status, json.load(reply)


def sqlstate(status_and_body):
    return status_and_body[0], status_and_body[1]["error"]["sqlstate"]


def test_sql(access):
    sql = """CREATE TABLE fees (id INTEGER, fee DECIMAL(9,2), paid BOOLEAN, ratio REAL);
        INSERT INTO fees VALUES (1, 1.5, true, 0.25), (2, NULL, false, 'NaN'), (3, 0, NULL, NULL)"""
    done = [{"command": "CREATE TABLE", "count": None}, {"command": "INSERT", "count": 3}]
    assert post(access, "/v1/sql", {"sql": sql}) == (200, {"results": done, "notices": []})

    request = {"sql": "SELECT * FROM fees WHERE id >= $1 ORDER BY id", "parameters": [1], "limit": 2}
    [result] = post(access, "/v1/sql", request)[1]["results"]
    assert result["columns"][:2] == [{"name": "id", "type": "integer"}, {"name": "fee", "type": "numeric"}]
    assert (result["rows"], result["truncated"]) == ([[1, "1.50", True, 0.25], [2, None, False, "NaN"]], True)


def test_a_fetch_moves_its_cursor_by_its_count_whatever_the_limit(access):
    sql = "DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 999999) n ORDER BY n; FETCH 500000 FROM c; FETCH 2 FROM c"
    _, first, second = post(access, "/v1/sql", {"sql": sql, "limit": 3})[1]["results"]
    assert (first["rows"], first["truncated"]) == ([[1], [2], [3]], True)
    assert (second["rows"], second["truncated"]) == ([[500001], [500002]], False)


def test_chars_and_varchars_are_called_so(access):
    sql = "SELECT 'a'::char(2), 'b'::varchar(3), 'c'::text, ARRAY['d'::varchar]"
    [result] = post(access, "/v1/sql", {"sql": sql})[1]["results"]
    assert [it["type"] for it in result["columns"]] == ["character", "character varying", "text", "character varying[]"]


def test_plans(access):
    access.cluster.sql("CREATE TABLE planned AS SELECT * FROM generate_series(1, 100)")
    fragments = [
        {"id": "parts", "sql": "SELECT count(*) AS n FROM planned", "output": "gather"},
        {"id": "answer", "sql": "SELECT sum(n)::bigint FROM fragment.parts", "output": "result"},
    ]
    assert post(access, "/v1/plans", {"fragments": fragments})[1]["results"][0]["rows"] == [[100]]
    assert "parts" in str(post(access, "/v1/plans?explain=analyze", {"fragments": fragments})[1]["results"][0]["rows"])
    status, reply = post(access, "/v1/plans", {"fragments": fragments[1:]})
    assert status == 400 and "answer" in reply["error"]["message"]


def test_refusals(access):
    assert sqlstate(post(access, "/v1/sql", {"sql": "SELECT 1"}, login=())) == (401, "28P01")
    assert sqlstate(post(access, "/v1/plans", {}, login=(access.admin[0], "guess"))) == (401, "28P01")
    assert sqlstate(post(access, "/v1/sql", {"sql": "DROP TABLE fees"}, login=access.reader)) == (403, "42501")
    assert sqlstate(post(access, "/v1/sql", {"query": "SELECT 1"})) == (400, "08P01")
    assert sqlstate(post(access, "/v1/sql", {"sql": "BEGIN"})) == (400, "42000")


def test_a_request_that_is_given_up(access, endless):
    connection = send(access, "/v1/sql", {"sql": endless}, access.admin)
    access.wait_running("test_a_request_that_is_given_up")
    connection.close()
    access.wait_freed("test_a_request_that_is_given_up")


def test_a_number_as_a_parameter_keeps_all_its_digits(access):
    doubles = [0.059115343500130396, 0.41661987254534116, 949.8954730932435, 0.21659939713061338, 9.014274576114837]
    for double in doubles:
        request = {"sql": "SELECT $1::float8::text, $2::numeric::text", "parameters": [double, 10**25 + 1]}
        assert post(access, "/v1/sql", request)[1]["results"][0]["rows"] == [[repr(double), str(10**25 + 1)]]
