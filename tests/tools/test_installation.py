"""Installs the packages outside the checkout, and runs the commands of the manual with them."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY, Cluster

# Blocks with these commands would change the machine. The fixtures below take the same steps in a directory.
INSTALLATION_COMMANDS = re.compile(r"\b(sudo|git clone|pip install)\b")


def run_program(*command, **options) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, **options).stdout


def install_client(directory: Path, requirement) -> Path:
    """Returns the bin directory of a new virtual environment that also sees Debian's NumPy and redis-py."""
    run_program(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", directory)
    run_program(
        directory / "bin/python", "-m", "pip", "install", "--no-index", "--no-build-isolation", requirement
    )
    return directory / "bin"


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    run_program(REPOSITORY_DIRECTORY / "packaging/build-deb", BINARY, directory)
    run_program(REPOSITORY_DIRECTORY / "packaging/build-wheel", directory)
    run_program("dpkg-deb", "--extract", *directory.glob("*.deb"), directory / "root")
    install_client(directory / "environment", *directory.glob("*.whl"))
    return directory


def run_page(page: str, working_directory: Path, *bin_directories: Path) -> None:
    """Runs the page's sh and python blocks in one shell. A make target only has to exist."""
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```", (REPOSITORY_DIRECTORY / page).read_text(), re.M | re.S)
    commands = [
        code if language == "sh" else f"python3 - <<'PYTHON'\n{code}PYTHON\n"
        for language, code in blocks
        if not INSTALLATION_COMMANDS.search(code)
    ]
    assert commands, f"{page} has no commands"
    functions = f'make() {{ grep -q "^$1:" "{REPOSITORY_DIRECTORY}/Makefile"; }}\n'
    functions += 'curl() { command curl --fail "$@"; }\n'
    functions += 'redis-cli() { command redis-cli -e "$@"; }\n'
    (working_directory / "build/release").mkdir(parents=True)
    (working_directory / "build/release/snapknn").symlink_to(BINARY)
    environment = {"PATH": os.pathsep.join([*map(str, bin_directories), os.defpath])}
    try:
        run_program("bash", "-euxc", functions + "".join(commands), cwd=working_directory, env=environment)
    finally:
        for path in working_directory.glob("*/cluster.json"):
            Cluster(path.parent).kill()


def test_debian_package_contents(package_directory):
    dependencies = run_program("dpkg-deb", "--field", *package_directory.glob("*.deb"), "Depends")
    assert all(name in dependencies for name in ("libc6", "libprotobuf32"))
    assert "etcd-server (<< 3.6)" in dependencies  # `snapknn metadata` refuses other versions.
    root = package_directory / "root"
    for role in ("node", "metadata"):
        unit = (root / f"lib/systemd/system/snapknn-{role}.service").read_text()
        assert "\nStartLimitIntervalSec=0\n" in unit.split("[Service]")[0]
        command = re.search(r"^ExecStart=(/usr/bin/snapknn) .*(/etc/snapknn/\S+)", unit, re.M)
        assert all((root / path.lstrip("/")).is_file() for path in command.groups())


def test_package_has_the_files_that_the_manual_uses(package_directory):
    directory = package_directory / "root/usr/share/doc/snapknn"
    text = "".join(page.read_text() for page in (directory / "docs/manual").iterdir())
    paths = set(re.findall(r"\]\(\.\./\.\./((?:examples|deploy)/[^)]+)\)", text))
    assert "examples/kafka_feed.py" in paths
    assert [path for path in paths if not (directory / path).is_file()] == []


@pytest.mark.parametrize(
    "page", ["README.md", *(f"docs/manual/{name}.md" for name in ("api", "python", "http", "recipes"))]
)
def test_page_runs_with_the_packages(package_directory, tmp_path, page):
    run_page(page, tmp_path, package_directory / "environment/bin", package_directory / "root/usr/bin")


@pytest.mark.skipif("CI" not in os.environ, reason="builds the committed tree again; set CI=true to run it")
@pytest.mark.timeout(3600)
def test_manual_runs_from_a_git_url(tmp_path):
    url = REPOSITORY_DIRECTORY.as_uri()
    run_program("git", "clone", "--quiet", url, tmp_path / "clone")
    run_program("make", "-C", tmp_path / "clone", "build")
    client_directory = install_client(tmp_path / "environment", f"git+{url}#subdirectory=clients/python")
    run_page("docs/manual/python.md", tmp_path / "work", client_directory, tmp_path / "clone/build/release")
