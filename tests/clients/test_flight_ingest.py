"""An ingest goes where its command says, or nowhere."""

import base64

import pyarrow as pa
import pytest
from pyarrow import flight

from test_outcomes import field

# TableDefinitionOptions: fail if the table does not exist, and fail if it does.
FAIL_EITHER_WAY = field(1, bytes([1 << 3, 2, 2 << 3, 1]))


def ingest(access, fields):
    client = flight.connect(access.coordinator.http.replace("http", "grpc"))
    headers = [(b"authorization", b"Basic " + base64.b64encode(":".join(access.admin).encode()))]
    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    command = flight.FlightDescriptor.for_command(field(1, kind) + field(2, fields + field(2, b"ingested")))
    batch = pa.record_batch({"n": [1]})
    writer, reply = client.do_put(command, batch.schema, flight.FlightCallOptions(headers=headers))
    writer.write_batch(batch)
    writer.done_writing()
    reply.read()
    writer.close()


@pytest.mark.parametrize("fields, code", [(field(4, b"other_db"), "0A000"), (FAIL_EITHER_WAY, "42P07")])
def test_an_ingest_that_was_not_meant_for_the_table_adds_nothing(access, fields, code):
    access.cluster.sql("DROP TABLE IF EXISTS ingested; CREATE TABLE ingested (n BIGINT)")
    with pytest.raises(pa.ArrowException, match=code):
        ingest(access, fields)
    ingest(access, field(4, b"berth"))
    assert access.cluster.sql("SELECT count(*) FROM ingested") == [(1,)]
