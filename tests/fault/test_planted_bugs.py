"""The planted bugs still apply to the sources. check_planted_bugs.py builds and runs them."""

import subprocess

import pytest

from tests.fault.check_planted_bugs import PLANTED_BUGS, build_patch_command
from tests.support.cluster import REPOSITORY_DIRECTORY


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_patch_applies(name):
    subprocess.run([*build_patch_command(name), "--dry-run"], cwd=REPOSITORY_DIRECTORY, check=True)
