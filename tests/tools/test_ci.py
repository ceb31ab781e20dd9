"""The stages of .ci/run, the cache of clang-tidy and the test scheduler omit no check and hide no failure."""

import json
import os
import shutil
import subprocess
import sys

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.scheduling import select_batch


def run_command(directory, *command, **variables):
    return subprocess.run(
        command, cwd=directory, env=os.environ | variables, capture_output=True, text=True, check=False
    )


@pytest.mark.parametrize("min_concurrent_core_count", [1, 100_000])
@pytest.mark.parametrize("exit_code", [0, 1])
def test_failed_stage_fails_the_run(tmp_path, min_concurrent_core_count, exit_code):
    script = f"""set -euo pipefail
        log_directory=logs min_concurrent_core_count={min_concurrent_core_count}
        source "{REPOSITORY_DIRECTORY}/.ci/stages.sh"
        start_stage first 0 100 sh -c 'exit {exit_code}'
        start_stage second 0 100 echo '== 3 passed in 0.10s =='
        wait_for_stages
        start_stage third 0 100 touch third
        wait_for_stages
        print_summary"""
    result = run_command(tmp_path, "bash", "-c", script)
    assert result.returncode == exit_code, result.stderr
    assert (tmp_path / "third").exists() == (exit_code == 0)
    assert result.stdout.endswith(" s  ok\n== 3 passed in 0.10s ==\n")


@pytest.mark.skipif(not shutil.which("clang-tidy-19"), reason="`make lint` installs clang-tidy-19")
@pytest.mark.parametrize(
    ("changed_name", "old_text", "new_text"),
    [
        ("a.h", "NOLINT", ""),
        ("a.cc", "#ifdef", "#ifndef"),
        ("compile_commands.json", "-DUNUSED", "-DBROKEN"),
        (".clang-tidy", "use-nullptr", "use-using"),
    ],
)
def test_clang_tidy_cache_depends_on_inputs_but_not_on_the_checkout(
    tmp_path, changed_name, old_text, new_text
):
    def run_clang_tidy(directory):
        command = [
            sys.executable,
            REPOSITORY_DIRECTORY / "tools/run_clang_tidy.py",
            "--build-directory=.",
            "a.cc",
        ]
        result = run_command(directory, *command, XDG_CACHE_HOME=str(tmp_path))
        return result.returncode, result.stdout.splitlines()[-1].removeprefix("clang-tidy: 1 files, ")

    for cached_count, directory in enumerate([tmp_path / "first", tmp_path / "second"]):
        directory.mkdir()
        source = directory / "a.cc"
        source.write_text('#include "a.h"\ntypedef int Count;\n#ifdef BROKEN\nint* second = 0;\n#endif\n')
        (directory / "a.h").write_text("int* first = 0;  // NOLINT\n")
        configuration = {
            "Checks": "-*,modernize-use-nullptr",
            "WarningsAsErrors": "*",
            "HeaderFilterRegex": ".*",
        }
        (directory / ".clang-tidy").write_text(json.dumps(configuration))
        entry = {
            "directory": str(directory),
            "file": str(source),
            "command": f"clang++-19 -DUNUSED -c {source}",
        }
        (directory / "compile_commands.json").write_text(json.dumps([entry]))
        assert run_clang_tidy(directory) == (0, f"{cached_count} cached, 0 with errors")

    path = directory / changed_name
    path.write_text(path.read_text().replace(old_text, new_text))
    for _ in range(2):
        assert run_clang_tidy(directory) == (1, "0 cached, 1 with errors")


def test_scheduler_starts_long_tests_first_and_batches_short_ones():
    durations_s = {"a::1": 4, "a::2": 4, "a::3": 4, "b::1": 1, "b::2": 50, "b::3": 90}
    assert select_batch(list(durations_s), [], durations_s) == ["b::3"]
    assert select_batch(["a::1", "b::1", "b::2"], ["b::3"], durations_s) == ["b::1"]
    assert select_batch(["a::1", "a::2", "a::3", "b::1"], [], durations_s) == ["a::1", "a::2"]
    assert select_batch(["a::3", "b::1"], [], durations_s) == ["a::3"]
    assert select_batch(["a::1", "new::1", "new::2"], [], durations_s) == ["new::1"]


def test_scheduler_runs_each_test_once_with_and_without_durations(tmp_path):
    (tmp_path / "conftest.py").write_text("from tests.conftest import pytest_configure")
    (tmp_path / "test_a.py").write_text(
        "".join(f"def test_{index}(): assert {index}\n" for index in range(25))
    )
    python_path = f"{REPOSITORY_DIRECTORY}:{REPOSITORY_DIRECTORY}/clients/python/src"
    for _ in range(2):
        result = run_command(
            tmp_path, sys.executable, "-m", "pytest", "--numprocesses=2", PYTHONPATH=python_path
        )
        assert " 1 failed, 24 passed" in result.stdout
        (path,) = tmp_path.glob(".pytest_cache/v/snapknn/durations-*")
        assert len(json.loads(path.read_text())) == 25
