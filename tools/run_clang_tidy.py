"""Runs clang-tidy on the translation units that have not passed with the same inputs before.

The inputs are clang-tidy's version and configuration, the compile command, and the contents of the source
and of every header that it includes. They omit the checkout's path, so all checkouts share the cache,
which is $XDG_CACHE_HOME/snapknn/clang-tidy. Run this in the repository's root directory.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

CLANG_TIDY = "clang-tidy-19"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "snapknn/clang-tidy"
MAX_UNUSED_TIME_S = 30 * 86400


@functools.cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def scan_dependencies(database_path: Path, job_count: int) -> dict[Path, list[Path]]:
    """Maps each source of the compilation database to the files that it reads, itself included."""
    command = ["clang-scan-deps-19", f"--compilation-database={database_path}", "--format=experimental-full"]
    output = subprocess.check_output([*command, "-j", str(job_count)])
    resolve_path = functools.cache(lambda name: Path(name).resolve())
    return {
        resolve_path(scan["input-file"]): [resolve_path(name) for name in scan["file-deps"]]
        for unit in json.loads(output)["translation-units"]
        for scan in unit["commands"]
    }


def compute_cache_key(version: str, command: str, paths: list[Path]) -> str:
    text = "\n".join([version, command, *(f"{path} {hash_file(path)}" for path in paths)])
    return hashlib.sha256(text.replace(str(Path.cwd()), ".").encode()).hexdigest()


def check_source(source: Path, build_directory: Path) -> bool:
    command = [CLANG_TIDY, "--quiet", "-p", str(build_directory), str(source)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode != 0:
        print(f"{' '.join(command)}\n{result.stdout}", flush=True)
    return result.returncode == 0


def remove_unused_cache_entries() -> None:
    for entry in CACHE_DIRECTORY.iterdir():
        if entry.stat().st_mtime < time.time() - MAX_UNUSED_TIME_S:
            entry.unlink(missing_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="*", type=Path, help="those without a compile command are skipped")
    parser.add_argument("--build-directory", type=Path, required=True, help="with compile_commands.json")
    parser.add_argument("--jobs", type=int, default=1, help="the number of concurrent processes")
    arguments = parser.parse_args()

    start_time = time.time()
    database_path = arguments.build_directory / "compile_commands.json"
    database = json.loads(database_path.read_text())
    commands = {Path(entry["file"]).resolve(): entry["command"] for entry in database}
    sources = {path.resolve() for path in arguments.sources} & commands.keys()
    dependencies = scan_dependencies(database_path, arguments.jobs)
    version = subprocess.check_output([CLANG_TIDY, "--version"], text=True)

    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def check_unless_cached(source: Path) -> Literal["cached", "passed", "failed"]:
        configurations = [path for parent in source.parents if (path := parent / ".clang-tidy").exists()]
        inputs = configurations + dependencies[source]
        entry = CACHE_DIRECTORY / compute_cache_key(version, commands[source], inputs)
        is_cached = entry.exists()
        if not is_cached and not check_source(source, arguments.build_directory):
            return "failed"
        # After an edit during this run, clang-tidy may have read other contents than those in the key.
        if is_cached or all(path.stat().st_ctime < start_time for path in inputs):
            entry.touch()
        return "cached" if is_cached else "passed"

    # The sources with the most headers take longest, so they start first.
    ordered_sources = sorted(sources, key=lambda path: -len(dependencies[path]))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_unless_cached, ordered_sources))
    remove_unused_cache_entries()
    failure_count = results.count("failed")
    print(f"clang-tidy: {len(results)} files, {results.count('cached')} cached, {failure_count} with errors")
    raise SystemExit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
