"""Every release opens the stored data of all earlier ones."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.compatibility.stored_data import ARCHIVE_NAMES
from tests.fault.network import UNSHARE_COMMAND
from tests.support.cluster import REPOSITORY_DIRECTORY


@pytest.mark.parametrize("name", ARCHIVE_NAMES)
def test_stored_data_opens_whole(name):
    path = Path(__file__).with_name(f"{name}.tar.xz")
    command = [*UNSHARE_COMMAND, sys.executable, "-m", "tests.compatibility.stored_data", "check", path]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True)
