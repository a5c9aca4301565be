"""DuckDB as a peer: one process that answers berth-bench in the shape of Trino's protocol.

usage: duckdb_server.py DATA_DIR PORT
"""

import json
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import duckdb

import freight_in_duckdb


class Server(ThreadingHTTPServer):
    request_queue_size = 1024
    database: duckdb.DuckDBPyConnection


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1

    def setup(self) -> None:
        super().setup()
        self.cursor = self.server.database.cursor()

    def do_POST(self) -> None:
        sql = self.rfile.read(int(self.headers["Content-Length"])).decode()
        try:
            page = {"data": freight_in_duckdb.answer(self.cursor, sql)}
        except duckdb.Error as error:
            page = {"error": {"errorName": type(error).__name__, "message": str(error)}}
        body = json.dumps(page).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def main(data: Path, port: int) -> None:
    path = data / "freight.duckdb"
    path.unlink(missing_ok=True)
    Server.database = freight_in_duckdb.load(data, path)
    Server(("127.0.0.1", port), Handler).serve_forever()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), int(sys.argv[2]))
