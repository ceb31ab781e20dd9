"""Every release opens the stored data of all earlier ones."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.compatibility import stored_clocks, stored_crash_loop, stored_data, stored_full_disks
from tests.fault.network import UNSHARE_COMMAND
from tests.support.cluster import REPOSITORY_DIRECTORY


def check_archive(module, name):
    path = Path(__file__).with_name(f"{name}.tar.xz")
    command = [*UNSHARE_COMMAND, sys.executable, "-m", module.__name__, "check", path]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True)


@pytest.mark.parametrize("name", stored_data.ARCHIVE_NAMES)
def test_stored_data_opens_whole(name):
    check_archive(stored_data, name)


@pytest.mark.parametrize("name", stored_clocks.ARCHIVE_NAMES)
def test_upgrade_keeps_the_clock_of_a_replay_and_the_windows_of_other_clusters(name):
    check_archive(stored_clocks, name)


def test_upgrade_ends_a_crash_loop():
    check_archive(stored_crash_loop, "0.3.0-crash-loop")


def test_upgraded_cluster_with_full_disks_names_a_remedy_that_works():
    check_archive(stored_full_disks, "0.3.0-full-disks")
