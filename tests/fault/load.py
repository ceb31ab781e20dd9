"""Puts load on an empty cluster and records its history, for tests.fault.checker.

The load ends after --duration-s or on SIGTERM; heal all faults before that. It then settles every write whose
outcome is unknown, takes a last snapshot, and reads it through every endpoint.
"""

import argparse
import dataclasses
import itertools
import signal
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from tests.fault.history import Call, HistoryWriter, Settings
from tests.fault.recording_client import (
    RecordingClient,
    Request,
    build_changes_request,
    build_key_request,
    build_lookup_request,
    build_record_request,
    build_write_request,
    get_time_ms,
)
from tests.fault.security import Security
from tests.fault.write_source import WriteSource, convert_indices_to_ids
from tests.support.client import MAX_LOOKUP_USER_COUNT, call_with_retries, wait_until
from tests.support.write import Write

DEFAULT_USER_COUNT = 1400
WRITER_COUNT = 4
SNAPSHOT_CALLER_COUNT = 2
CONNECTIONS_PER_READER = 4  # Some stay open through a pause, and carry the first requests after it.
TOKEN_RETENTION_MS = 9 * 60_000  # The promise is 10 minutes.
PIPELINE_LENGTH = 16
SOURCE_NAMES = ("partition-0", "partition-1")
SOURCE_WRITER_COUNT = 2  # They compete for the offsets of each source.
MIN_KEY_COMMAND_VERSION = 8  # A cluster of an earlier version may have nodes without GET and MGET.
LARGE_MGET_KEY_COUNT = 300  # A node reads so many users in slices.
LOAD_TIMEOUT_S, FINAL_TIMEOUT_S = 1.5, 20


class Actor:
    """The state of one thread: its random numbers and a connection to each endpoint."""

    def __init__(self, load: "Load", timeout_s: float = LOAD_TIMEOUT_S) -> None:
        self.number = next(load.actor_numbers)
        self.generator = np.random.default_rng([load.seed, self.number])
        self.source = WriteSource(load.settings.dimension, len(load.user_ids), self.generator)
        self.clients = [load.create_client(name, timeout_s) for name in load.settings.endpoints]

    def draw_index(self, count: int) -> int:
        return int(self.generator.integers(count))

    def draw_client(self) -> RecordingClient:
        return self.clients[self.draw_index(len(self.clients))]


class Load:
    def __init__(
        self, settings: Settings, security: Security, history: HistoryWriter, arguments: argparse.Namespace
    ) -> None:
        self.settings, self.security, self.history = settings, security, history
        self.seed, self._storm_period_s = arguments.seed, arguments.storm_period_s
        self.user_ids = convert_indices_to_ids(np.arange(arguments.user_count)).tolist()
        self._bulk_item_count, self._toggles_users = arguments.bulk_item_count, arguments.toggle_users
        self.actor_numbers = itertools.count()
        self.stop_event = threading.Event()
        self._token_numbers = itertools.count()
        self._newest_snapshot = 0  # A hint: threads race to update it.
        self._newest_position = 1
        self._unsettled: dict[str, Write] = {}  # Writes that may have been applied.
        self._acknowledged: list[tuple[str, Write]] = []
        self._first_attempt_times: dict[str, float] = {}

    def create_client(self, endpoint: str, timeout_s: float) -> RecordingClient:
        return RecordingClient(self.security.create_client(endpoint, timeout_s), self.history)

    def run_until_stopped(self) -> None:
        tasks = [self._run_writer] * WRITER_COUNT + [self._run_snapshot_caller] * SNAPSHOT_CALLER_COUNT
        tasks += [self._run_storms, self._run_retries, self._run_record_reader, self._run_full_reader]
        tasks += [partial(self._run_reader, endpoint) for endpoint in self.settings.endpoints]
        tasks += [self._run_pipelines, self._run_consumer, self._run_searcher, self._run_change_follower]
        tasks += [self._run_source_writer] * SOURCE_WRITER_COUNT + [self._run_interval_setter]
        tasks += [self._run_key_reader] * (self.settings.cluster_version >= MIN_KEY_COMMAND_VERSION)
        if self._toggles_users:
            tasks = [self._run_user_toggler, self._run_record_reader]
        if self._bulk_item_count:
            actor = Actor(self, FINAL_TIMEOUT_S)
            for write in actor.source.create_bulk_items(self._bulk_item_count):
                self._send_new_write(actor, write, attempt_count=1000)
        with ThreadPoolExecutor(len(tasks)) as pool:
            for future in [pool.submit(task, Actor(self)) for task in tasks]:
                future.result()

    def finish(self, timeout_s: float) -> None:
        """Returns early after `timeout_s`; the checker then reports the missing progress."""
        actor = Actor(self, FINAL_TIMEOUT_S)
        deadline = time.monotonic() + timeout_s

        def repeat_call(send_request: Callable[[], Call]) -> Call:
            while (call := send_request()).error_code not in (
                None,
                "CONFLICT",
            ) and time.monotonic() < deadline:
                time.sleep(0.1)
            return call

        for token, write in list(self._unsettled.items()):
            repeat_call(lambda token=token, write=write: actor.draw_client().send_write(token, write))
        self._note_snapshot(repeat_call(lambda: actor.draw_client().take_snapshot()))
        for client in actor.clients:
            for user_ids in self._split_user_ids():
                self._note_snapshot(repeat_call(partial(client.get_lists, user_ids=user_ids)))
        for source_name in SOURCE_NAMES:
            repeat_call(lambda name=source_name: actor.draw_client().get_offset(name))
        self._note_snapshot(repeat_call(lambda: actor.draw_client().get_record()))
        for snapshot in range(self._newest_snapshot + 1):
            repeat_call(lambda snapshot=snapshot: actor.draw_client().get_record(snapshot=snapshot))

    def _repeat_with_pauses(self, mean_pause_s: float, actor: Actor) -> Iterable[None]:
        while not self.stop_event.wait(actor.generator.uniform(0, 2 * mean_pause_s)):
            yield

    def _note_snapshot(self, call: Call) -> None:
        self._newest_snapshot = max(self._newest_snapshot, call.snapshot or 0)

    def _split_user_ids(self) -> list[list[int]]:
        starts = range(0, len(self.user_ids), MAX_LOOKUP_USER_COUNT)
        return [self.user_ids[start : start + MAX_LOOKUP_USER_COUNT] for start in starts]

    def _register_write(self, write: Write) -> str:
        """Returns a new token for `write`."""
        token = f"{self.seed}-{next(self._token_numbers)}"
        self.history.append_write(token, write)
        self._first_attempt_times[token] = get_time_ms()
        return token

    def _send_new_write(self, actor: Actor, write: Write, attempt_count: int) -> None:
        """A write that every attempt refused is abandoned, so the checker can tell if it was applied."""
        token = self._register_write(write)
        may_be_applied = False
        for _ in range(attempt_count):
            call = actor.draw_client().send_write(token, write)
            if call.error is None:
                self._newest_position = call.reply
                self._acknowledged.append((token, write))
                return
            if call.error_code == "CONFLICT":
                return
            may_be_applied |= not call.is_refused
            if self.stop_event.wait(0.02):
                break
        if may_be_applied:
            self._unsettled[token] = write

    def _run_writer(self, actor: Actor) -> None:
        for _ in self._repeat_with_pauses(0.05, actor):
            self._send_new_write(actor, actor.source.create_change(), attempt_count=1 + actor.draw_index(3))

    def _run_storms(self, actor: Actor) -> None:
        storms = actor.source.create_storms(lifetime_ms=int(2500 * self._storm_period_s))
        for index, write in enumerate(itertools.chain(actor.source.create_population(), storms)):
            pause_s = 0.1 if index < 8 else actor.generator.uniform(0.5, 1.5) * self._storm_period_s
            if self.stop_event.wait(pause_s):
                return
            self._send_new_write(actor, write, attempt_count=1000)

    def _run_user_toggler(self, actor: Actor) -> None:
        """Publishes snapshots with and without lists in turn, which changes the page size of a move."""
        for write in actor.source.create_population():
            self._send_new_write(actor, write, attempt_count=1000)
        read_time = 0.0
        for toggle in actor.source.create_user_toggles():
            for write in (toggle, actor.source.create_new_item()):
                self._send_new_write(actor, write, attempt_count=1000)
            self._note_snapshot(actor.draw_client().take_snapshot(timeout_ms=1000))
            if toggle.user_ids is None:
                continue
            if self.stop_event.is_set():
                return
            # Brute force over the bulk items is too slow for every snapshot.
            if time.monotonic() > read_time:
                actor.draw_client().get_lists(user_ids=self.user_ids)
                read_time = time.monotonic() + self._storm_period_s

    def _run_retries(self, actor: Actor) -> None:
        """Retries unsettled and acknowledged writes, and reuses acknowledged tokens for other contents."""
        for _ in self._repeat_with_pauses(0.05, actor):
            for token, write in list(self._unsettled.items())[:2]:
                if actor.draw_client().send_write(token, write).error_code in (None, "CONFLICT"):
                    del self._unsettled[token]
            if not self._acknowledged:
                continue
            age = actor.draw_index(min(len(self._acknowledged), 10 ** (1 + actor.draw_index(4))))
            token, write = self._acknowledged[-1 - age]
            if get_time_ms() - self._first_attempt_times[token] > TOKEN_RETENTION_MS:
                continue
            if actor.draw_index(4) > 0:
                actor.draw_client().send_write(token, write)
            else:
                actor.draw_client().send_write(token, actor.source.create_change(), "conflict_write")

    def _run_snapshot_caller(self, actor: Actor) -> None:
        for _ in self._repeat_with_pauses(0.6 * self._storm_period_s, actor):
            self._note_snapshot(actor.draw_client().take_snapshot(timeout_ms=1000))

    def _run_record_reader(self, actor: Actor) -> None:
        for _ in self._repeat_with_pauses(0.02, actor):
            client = actor.draw_client()
            send_requests = [
                client.get_record,
                client.get_status,
                partial(client.get_record, snapshot=max(0, self._newest_snapshot + 1 - actor.draw_index(4))),
                partial(client.get_record, position=self._newest_position, timeout_ms=50),
            ]
            self._note_snapshot(send_requests[actor.draw_index(len(send_requests))]())

    def _run_full_reader(self, actor: Actor) -> None:
        """Reads every user, in as many snapshots as it can."""
        last_snapshot = 0
        for _ in self._repeat_with_pauses(0.1, actor):
            if (snapshot := self._newest_snapshot) > last_snapshot:
                client = actor.draw_client()
                calls = [client.get_lists(user_ids=ids, snapshot=snapshot) for ids in self._split_user_ids()]
                if all(call.error is None for call in calls):
                    last_snapshot = snapshot

    def _run_reader(self, endpoint: str, actor: Actor) -> None:
        """Stays on one node, so that it keeps asking a node that is paused or cut off."""
        clients = [self.create_client(endpoint, 1) for _ in range(CONNECTIONS_PER_READER)]
        for _ in self._repeat_with_pauses(0.002 * len(self.settings.endpoints), actor):
            arguments = self._draw_lookup_arguments(actor)
            self._note_snapshot(clients[actor.draw_index(len(clients))].get_lists(**arguments))

    def _draw_lookup_arguments(self, actor: Actor) -> dict[str, Any]:
        # Offset +1 names a snapshot that may be prepared but is not known to be published.
        snapshot = max(0, self._newest_snapshot + (0, 0, 0, 1, -1, -2)[actor.draw_index(6)])
        options = ({}, {}, {"min_snapshot": snapshot}, {"snapshot": snapshot})[actor.draw_index(4)]
        if actor.draw_index(8) == 0:
            options |= {"count": 1 + actor.draw_index(self.settings.k), "with_scores": False}
        indices = actor.generator.zipf(1.1, (1, 1, 2, 8)[actor.draw_index(4)]) % len(self.user_ids)
        return {"user_ids": [self.user_ids[index] for index in indices], **options}

    def _run_key_reader(self, actor: Actor) -> None:
        """Sends GET and MGET, and follows one MOVED. Its short timeout keeps it from waiting for one node."""
        clients = {endpoint: self.create_client(endpoint, 0.3) for endpoint in self.settings.endpoints}
        for _ in self._repeat_with_pauses(0.005, actor):
            arguments = self._draw_lookup_arguments(actor)
            arguments.pop("snapshot", None)
            if actor.draw_index(100) == 0:
                arguments["user_ids"] = self.user_ids[:LARGE_MGET_KEY_COUNT]
            request = build_key_request("GET" if len(arguments["user_ids"]) == 1 else "MGET", **arguments)
            endpoint = self.settings.endpoints[actor.draw_index(len(clients))]
            (call,) = clients[endpoint].send_pipeline([request])
            if call.error_code == "MOVED" and (owner := clients.get(str(call.error).split()[-1])):
                (call,) = owner.send_pipeline([request])
            self._note_snapshot(call)

    def _run_pipelines(self, actor: Actor) -> None:
        """Sends runs of writes and runs of lookups of one mode, which a node executes concurrently."""
        for _ in self._repeat_with_pauses(0.1, actor):
            writes = {}
            requests: list[Request] = []
            while len(requests) < PIPELINE_LENGTH:
                run_length = 1 + actor.draw_index(6)
                if (fraction := actor.generator.random()) < 0.01 / self._storm_period_s:
                    requests.append(build_record_request("snapshot", timeout_ms=1000))
                elif fraction < 0.15:
                    for write in (actor.source.create_change() for _ in range(run_length)):
                        writes[token := self._register_write(write)] = write
                        requests.append(build_write_request(token, write))
                else:
                    arguments = self._draw_lookup_arguments(actor)
                    for _ in range(run_length):
                        arguments["user_ids"] = self._draw_lookup_arguments(actor)["user_ids"]
                        requests.append(build_lookup_request(**arguments))
            for call in actor.draw_client().send_pipeline(requests):
                self._note_snapshot(call)
                if call.operation == "write" and call.error and not call.is_refused:
                    self._unsettled[call.request["token"]] = writes[call.request["token"]]

    def _run_consumer(self, actor: Actor) -> None:
        """Excludes the best items of a user's list, as a feed server does after it has shown them."""
        for _ in self._repeat_with_pauses(0.05, actor):
            user_id = self._draw_lookup_arguments(actor)["user_ids"][0]
            call = actor.draw_client().get_lists(
                user_ids=[user_id], count=1 + actor.draw_index(self.settings.k)
            )
            if call.error is None and (entry := call.reply["entries"][0]) and entry[0]:
                item_ids = np.frombuffer(bytes.fromhex(entry[0]), "<u8")
                write = Write(excluded_user_ids=[user_id] * len(item_ids), excluded_item_ids=item_ids)
                self._send_new_write(actor, write, attempt_count=3)

    def _run_source_writer(self, actor: Actor) -> None:
        for _ in self._repeat_with_pauses(0.05, actor):
            source_name = SOURCE_NAMES[actor.draw_index(len(SOURCE_NAMES))]
            call = actor.draw_client().get_offset(source_name)
            self.stop_event.wait(actor.generator.uniform(0, 0.1))  # The other writer may advance the offset.
            if call.error is None:
                source = (source_name, call.reply, call.reply + 1 + actor.draw_index(1000))
                write = dataclasses.replace(actor.source.create_change(), source=source)
                self._send_new_write(actor, write, attempt_count=1 + actor.draw_index(3))

    def _run_searcher(self, actor: Actor) -> None:
        """Requests two pages for each subject. Among bulk items, the checker needs seconds for each."""
        for _ in self._repeat_with_pauses(10 if self._bulk_item_count else 0.1, actor):
            arguments = actor.source.draw_search_subject() | {"count": 1 + actor.draw_index(40)}
            call = actor.draw_client().search_items(**arguments)
            self._note_snapshot(call)
            if call.error is None and (entry := call.reply["entries"][0]) and entry[0]:
                ids, scores = map(bytes.fromhex, entry)
                after = (np.frombuffer(scores, "<f8")[-1].item(), np.frombuffer(ids, "<u8")[-1].item())
                self._note_snapshot(
                    actor.draw_client().search_items(**arguments, after=after, min_snapshot=call.snapshot)
                )

    def _run_change_follower(self, actor: Actor) -> None:
        """Reads every shard's changes of a recent snapshot, of an older one, or of the next one."""
        for _ in self._repeat_with_pauses(0.5 * self._storm_period_s, actor):
            snapshot = max(1, self._newest_snapshot + (0, 0, 1, -1, -20)[actor.draw_index(5)])
            requests = [build_changes_request(snapshot, shard) for shard in range(self.settings.shard_count)]
            for call in actor.draw_client().send_pipeline(requests):
                self._note_snapshot(call)

    def _run_interval_setter(self, actor: Actor) -> None:
        """Varies the snapshot interval by up to a tenth. A cluster without a schedule gets none."""
        initial_interval_ms = 0
        for _ in self._repeat_with_pauses(0.3, actor):
            if (call := actor.draw_client().get_interval()).error is None:
                initial_interval_ms = initial_interval_ms or call.reply[0]
            if initial_interval_ms and actor.draw_index(10) == 0:
                actor.draw_client().set_interval(int(initial_interval_ms * actor.generator.uniform(0.9, 1.1)))


def read_settings(endpoints: list[str], security: Security) -> Settings:
    client = security.create_client(endpoints[0], FINAL_TIMEOUT_S)
    # Until its first placement, a cluster reports no shard_count and no shard_hash.
    wait_until(lambda: call_with_retries(client.get_status)["shard_count"], "the cluster has shards")
    status = call_with_retries(client.get_status)
    record = call_with_retries(client.get_record)
    if record["user_count"] or record["item_count"]:
        raise SystemExit(f"the cluster at {endpoints[0]} must be empty, but its newest record is {record}")
    return Settings(
        status["dimension"],
        status["k"],
        status["metric"],
        status["window_ms"],
        endpoints,
        status["shard_count"],
        status["exclusion_limit"],
        status.get("shard_hash", "splitmix64"),
        status["cluster_version"],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", nargs="+", required=True, metavar="HOST:PORT", help="every node")
    parser.add_argument("--history", type=Path, required=True, help="the output file")
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--recovery-timeout-s", type=float, default=120, help="for the final requests")
    parser.add_argument("--user-count", type=int, default=DEFAULT_USER_COUNT)
    parser.add_argument(
        "--storm-period-s", type=float, default=1, help="about 3 snapshots are requested in each period"
    )
    parser.add_argument("--bulk-item-count", type=int, default=0, help="further items, written first")
    parser.add_argument("--toggle-users", action="store_true", help="only delete and write all users in turn")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--security-directory", type=Path, help="the output of `snapknn certificates`")
    arguments = parser.parse_args()

    security = Security(arguments.security_directory)
    settings = read_settings(arguments.endpoints, security)
    history = HistoryWriter(arguments.history, settings)
    load = Load(settings, security, history, arguments)
    for signal_number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(signal_number, lambda *_: load.stop_event.set())
    signal.setitimer(signal.ITIMER_REAL, arguments.duration_s)
    load.run_until_stopped()
    load.finish(arguments.recovery_timeout_s)


if __name__ == "__main__":
    main()
