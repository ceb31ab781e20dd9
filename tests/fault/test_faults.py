"""Runs the fault scenarios. With SNAPKNN_FAULT_MATRIX=full it runs all of them, otherwise CI's subset."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.fault.scenarios import CI_SCENARIOS, SCENARIOS
from tests.support.cluster import REPOSITORY_DIRECTORY

IS_FULL_MATRIX = os.environ.get("SNAPKNN_FAULT_MATRIX") == "full"
SEED = int(os.environ.get("SNAPKNN_FAULT_SEED", "0"))


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("name", SCENARIOS if IS_FULL_MATRIX else CI_SCENARIOS)
def test_promises_hold_under_faults(name, tmp_path):
    seed = SEED + list(SCENARIOS).index(name)
    command = [sys.executable, "-m", "tests.fault.run_scenario", "--output-directory", str(tmp_path)]
    command += ["--seed", str(seed), *SCENARIOS[name]]
    print(*command, flush=True)
    assert subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=False).returncode == 0
    shutil.rmtree(tmp_path)
