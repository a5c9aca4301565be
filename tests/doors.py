"""The protocols by which a role with the password `p` can send SQL. Each gives rows, or the text of an error."""

import base64
import json
import urllib.error
import urllib.request

import psycopg
from adbc_driver_flightsql import dbapi as flight


def log_in(cluster, user, coordinator=0, **options):
    return cluster.connect(coordinator, user=user, password="p", **options)


def over_postgres(db, sql, is_extended=False):
    """The rows of all the statements."""
    rows = []
    try:
        for part in sql.split("; ") if is_extended else [sql]:
            cursor = db.cursor(binary=is_extended)
            if part.startswith("COPY"):
                with cursor.copy(part) as copy:
                    rows += [bytes(row) for row in copy] if "STDOUT" in part else [copy.write("2\n")]
            else:
                results = cursor.execute(part, prepare=False).results()
                rows += [row for result in results if result.description for row in result.fetchall()]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error} after {rows}"
    return rows


def over_http(cluster, user, sql):
    login = base64.b64encode(f"{user}:p".encode()).decode()
    headers = {"Authorization": f"Basic {login}", "Content-Type": "application/json"}
    body = json.dumps({"sql": sql}).encode()
    request = urllib.request.Request(cluster.coordinators[0].http + "/v1/sql", body, headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as reply:
            return [tuple(row) for result in json.load(reply)["results"] for row in result.get("rows") or []]
    except urllib.error.HTTPError as error:
        return error.read().decode()


def flight_as(cluster, user):
    address = cluster.coordinators[0].http.replace("http", "grpc")
    return flight.connect(address, {"username": user, "password": "p"}, autocommit=True)


def over_flight(cluster, user, sql):
    try:
        with flight_as(cluster, user) as db, db.cursor() as cursor:
            cursor.execute(sql)
            return cursor.fetchall()
    except flight.Error as error:
        return str(error)
