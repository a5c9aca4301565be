import os
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).parent
DRIVER = HERE.parents[1] / ".venv" / "jdbc" / "postgresql.jar"


@pytest.mark.parametrize(
    "scenario", ["metadata", "prepared", "scales", "batchesAndPieces", "timeout", "timeZone", "autosave"]
)
def test_jdbc(access, scenario):
    name, password = access.admin
    url = f"jdbc:postgresql://{access.host}:{access.port}/berth?user={name}&password={password}"
    java = ["java", "-Dfile.encoding=UTF-8", "-Duser.timezone=Asia/Tokyo", "-cp", DRIVER]
    done = subprocess.run(
        [*java, HERE / "JdbcClient.java", scenario], env=os.environ | {"JDBC_URL": url}, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
