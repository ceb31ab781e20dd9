"""Plants each engine bug in a scratch copy of the sources, and expects a fault scenario to detect it."""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import REPOSITORY_DIRECTORY

PATCH_DIRECTORY = Path(__file__).with_name("planted_bugs")

# Patch name: (the arguments of run_scenario, the check that must report a violation).
PLANTED_BUGS = {
    "acknowledge_before_sync": (["power_loss:nodes"], "check_progress"),
    # Seed 1 takes snapshots only on request, so the interrupted rounds are ones that publish.
    "publish_early": (["--seed=1", *["kill:coordinator@prepare"] * 3], "check_monotonic_snapshots"),
    "serve_stale_copy": (["partition:node"], "check_monotonic_snapshots"),
    "skip_ball_copy": (["kill:node"], "check_exactness"),
}


def copy_sources(destination: Path) -> None:
    names = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY_DIRECTORY, text=True).splitlines()
    for name in names:
        (destination / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(REPOSITORY_DIRECTORY / name, destination / name)


def build_patch_command(name: str) -> list[str]:
    return ["patch", "--silent", "--force", "--strip=1", f"--input={PATCH_DIRECTORY / name}.patch"]


def build_with_bug(source_directory: Path, name: str, job_count: int) -> Path:
    """Returns the binary. The sources are unpatched again afterwards."""
    patch_command = build_patch_command(name)
    build_command = [
        "cmake",
        "--build",
        "build/release",
        f"-j{job_count}",
        "--target",
        "snapknn",
        "fault_shim",
    ]
    for command in (
        patch_command,
        ["cmake", "--preset=release"],
        build_command,
        [*patch_command, "--reverse"],
    ):
        subprocess.run(command, cwd=source_directory, check=True, stdout=subprocess.DEVNULL)
    return source_directory / "build/release/snapknn"


def is_bug_detected(name: str, binary: Path, output_directory: Path) -> bool:
    arguments, check_name = PLANTED_BUGS[name]
    command = [sys.executable, "-m", "tests.fault.run_scenario", f"--output-directory={output_directory}"]
    environment = os.environ | {"SNAPKNN_BINARY": str(binary)}
    result = subprocess.run(
        [*command, *arguments], cwd=REPOSITORY_DIRECTORY, env=environment, stdout=subprocess.PIPE, text=True
    )
    (output_directory / "report.txt").write_text(result.stdout)
    violations = [line for line in result.stdout.splitlines() if line.startswith("VIOLATED")]
    is_detected = result.returncode != 0 and any(check_name in line for line in violations)
    print(f"{name}: {'detected' if is_detected else 'NOT DETECTED'}", *violations, sep="\n  ", flush=True)
    return is_detected


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="for the builds")
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    copy_sources(directory / "source")
    results = [
        is_bug_detected(name, build_with_bug(directory / "source", name, arguments.jobs), directory / name)
        for name in PLANTED_BUGS
    ]
    raise SystemExit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
