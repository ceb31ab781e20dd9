"""Runs steps on a new cluster under load, then checks the history. Exits with 1 on any failure.

It runs in its own network, mount and PID namespaces, and needs either root or unprivileged user namespaces.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from tests.fault.checker import check_history_file
from tests.fault.load import DEFAULT_USER_COUNT
from tests.fault.network import UNSHARE_COMMAND, run_command
from tests.fault.step import Step, run_step
from tests.fault.testbed import NODE_HOST_COUNT, PROGRESS_TIMEOUT_S, Testbed
from tests.support.crashes import check_logs
from tests.support.oracle import METRICS

MAX_LOAD_DURATION_S = 1800
MIN_BULK_ITEMS_PER_SECOND = 1000


def build_node_flags(seed: int, overrides: dict[str, str]) -> list[object]:
    """Six consecutive seeds cover each metric with scheduled and with requested snapshots.

    Half of the seeds give the frequent languages their own indexes, and two of five use splitmix64.
    """
    interval, window = ("0", "0") if seed % 2 else ("400ms", "15s")
    settings = {"dimension": 8, "k": 8, "exclusion-limit": 20, "metric": METRICS[seed % len(METRICS)]}
    settings |= {"category-prefix": "lang:"} if seed % 4 >= 2 else {}
    settings |= {"shard-hash": "splitmix64"} if seed % 5 in (1, 3) else {}
    settings |= {"snapshot-interval": interval, "window": window} | overrides
    return [f"--{name}={value}" for name, value in settings.items()]


def run_steps(testbed: Testbed, arguments: argparse.Namespace) -> None:
    testbed.wait_for_status(
        lambda status: status["snapshot"]["user_count"] > arguments.user_count * 6 // 7,
        "the users are loaded",
        extra_time_s=arguments.bulk_item_count / MIN_BULK_ITEMS_PER_SECOND,
    )
    for step in arguments.steps:
        if arguments.require_spills:
            testbed.wait_for_status(
                lambda status: any(node["spilled_bytes"] for node in status["nodes"]), "a node spills rows"
            )
        print(f"{time.time() * 1000:.0f} {step}: ", end="", flush=True)
        print(run_step(testbed, step), flush=True)


def run_scenario(arguments: argparse.Namespace) -> bool:
    seed, is_secure, output_directory = arguments.seed, arguments.secure, arguments.output_directory.resolve()
    node_flags = build_node_flags(seed, dict(text.split("=", 1) for text in arguments.setting))
    hosts_directory, history_path = output_directory / "hosts", output_directory / "history.jsonl"
    hosts_directory.mkdir(parents=True)
    run_command("mount", "--types", "tmpfs", "tmpfs", hosts_directory)
    print("seed", seed, *node_flags, flush=True)
    testbed = Testbed(
        hosts_directory,
        output_directory,
        node_flags,
        seed,
        is_secure,
        arguments.node_count,
        arguments.thread_count,
    )
    for host in testbed.hosts:
        host.start()
    testbed.wait_until_healthy()

    load_command = [sys.executable, "-m", "tests.fault.load", "--endpoints", *testbed.endpoints]
    load_command += ["--history", history_path, "--seed", seed, "--duration-s", MAX_LOAD_DURATION_S]
    load_command += ["--user-count", arguments.user_count, "--bulk-item-count", arguments.bulk_item_count]
    load_command += [f"--{flag}" for flag in arguments.load_flag]
    load_command += ["--security-directory", testbed.security.directory] if is_secure else []
    load = subprocess.Popen(list(map(str, [*load_command, "--recovery-timeout-s", PROGRESS_TIMEOUT_S])))
    testbed.load_process = load
    is_successful = True
    try:
        run_steps(testbed, arguments)
    except (RuntimeError, TimeoutError):
        print("FAILED", traceback.format_exc(), testbed.format_statuses(), sep="\n", flush=True)
        is_successful = False
    load.send_signal(signal.SIGCONT)
    load.terminate()
    is_successful &= load.wait() == 0
    is_successful &= all(host.get_exit_code() is None for host in testbed.hosts)
    for host in testbed.hosts:
        host.kill()
    is_successful &= check_history_file(history_path, requires_coverage=arguments.require_coverage)
    for node in () if is_successful else testbed.nodes:
        node.copy_disk(output_directory / node.name)
    check_logs(output_directory)
    return is_successful


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=Step.__doc__)
    parser.add_argument("steps", nargs="*", type=Step.parse_text, metavar="STEP")
    parser.add_argument("--output-directory", type=Path, required=True, help="for the logs and the history")
    parser.add_argument("--seed", type=int, default=0, help="selects the settings, the data and the targets")
    parser.add_argument("--node-count", type=int, default=NODE_HOST_COUNT, help="the size of the cluster")
    parser.add_argument("--thread-count", type=int, default=2, help="the compute threads of each node")
    parser.add_argument("--secure", action="store_true", help="use TLS and passwords on every connection")
    parser.add_argument("--setting", action="append", default=[], metavar="NAME=VALUE", help="a node flag")
    parser.add_argument("--user-count", type=int, default=DEFAULT_USER_COUNT, help="of the load")
    parser.add_argument("--bulk-item-count", type=int, default=0, help="of the load")
    parser.add_argument(
        "--load-flag", action="append", default=[], metavar="NAME[=VALUE]", help="see load.py"
    )
    parser.add_argument(
        "--require-spills", action="store_true", help="start each step only beside spilled rows"
    )
    parser.add_argument("--require-coverage", action="store_true", help="fail unless every storm occurs")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(UNSHARE_COMMAND[0], [*UNSHARE_COMMAND, sys.executable, "-m", __spec__.name, *sys.argv[1:]])
    raise SystemExit(0 if run_scenario(arguments) else 1)


if __name__ == "__main__":
    main()
