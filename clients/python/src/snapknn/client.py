"""The client of one cluster."""

import contextlib
import functools
import itertools
import json
import os
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from typing import Any, Self

import numpy as np

from snapknn import arrays, results, times, vectors
from snapknn.arrays import Values
from snapknn.batches import ProgressCallback, send_batches
from snapknn.connections import Argument, ConnectionPool, UnpublishedError, check_ca_file
from snapknn.dispatcher import Dispatcher
from snapknn.errors import GoneError, InvalidError, MovedError, UnavailableError, UnknownOutcomeError
from snapknn.ids import Id, IdFormat
from snapknn.labels import Filter, FilterRows, LabelRows, convert_filter
from snapknn.readers import Reader, ReaderState
from snapknn.results import Changes, NeighborBatch, Neighbors, SnapshotRecord, StoredItem
from snapknn.routing import parse_endpoints
from snapknn.threads import STATE_LOCK, map_concurrently
from snapknn.writes import Section, SectionFactory, Source

_MAX_HISTORY_COUNT = 100
_MAX_REQUEST_BYTES = 64 << 20
# With k = 256 and scores, the reply for this many users is still below the limit of 16 MiB.
_LOOKUP_USER_COUNT = 4000
_CONCURRENT_SHARD_COUNT = 8
_SNAPSHOT_POLL_INTERVAL = 0.1
# The fields of the status that limit the rows of a request, and the seconds for which a status is reused.
_PACED_ROW_COUNT_FIELDS = {
    "ITEMS": "paced_item_count",
    "UPDATEITEMS": "paced_item_count",
    "RELABEL": "paced_item_count",
    "USERS": "paced_user_count",
    "FILTERS": "paced_user_count",
}
_STATUS_LIFETIME = 0.5
# A call with at most this many rows is one request, and needs no status.
_MAX_UNSPLIT_ROW_COUNT = 256
# A call with at least this many rows pauses the schedule of a cluster that has no such rows yet.
_MIN_INITIAL_LOAD_ROW_COUNT = 100_000


class Client:
    """Thread-safe. Every method retries and fails over, and no retry applies a write twice.

    A pickled client holds its arguments, `cluster_id`, and `min_snapshot` with the cluster of that number.
    It reconnects when it is loaded.

    Args:
        endpoints: HOST:PORT of one or more nodes, as a sequence or separated by commas, or the directory
            of a local cluster.
        password: By default $SNAPKNN_PASSWORD. A byte order mark and surrounding whitespace are ignored.
        use_tls: Verifies the nodes against the system's certificate authorities.
        tls_ca_file: Verifies the nodes against this certificate authority only. Implies `use_tls`. If neither
            is given, it is $SNAPKNN_TLS_CA_FILE.
        use_routing: Discovers all nodes, and sends each lookup to a node that holds the user. Pass False
            if only `endpoints` are reachable, as behind a load balancer.
        lookup_timeout: Seconds after which a lookup is sent to another node.
        request_timeout: The same for any other request.
        retry_timeout: Seconds after which a failed request is no longer retried.
        min_snapshot: The oldest snapshot that lookups may return, such as another client's `min_snapshot`.
        cluster_id: The only cluster that the client may use. By default, that of the first node that answers.
        signed_ids: Takes and returns IDs as int64, each of which stands for the uint64 with the same bits.
        model: The `--model` of the cluster, which writes and searches by vector then name.
        standby_endpoints: Like `endpoints`, for the cluster to which `snapknn switch` may move the readers.
            Lookups, searches and the change feed then follow, and all other calls stay with `endpoints`.
        standby_password: The standby's password, if it differs.

    Raises:
        UnavailableError: None of `endpoints` answers.
        WrongClusterError: `endpoints` belong to more than one cluster.
    """

    def __init__(
        self,
        endpoints: str | os.PathLike[str] | Sequence[str],
        *,
        password: str | None = None,
        use_tls: bool | None = None,
        tls_ca_file: str | os.PathLike[str] | None = None,
        use_routing: bool = True,
        lookup_timeout: float = 2.0,
        request_timeout: float = 30.0,
        retry_timeout: float = 120.0,
        min_snapshot: int | None = None,
        cluster_id: str | None = None,
        signed_ids: bool = False,
        model: str | None = None,
        standby_endpoints: str | os.PathLike[str] | Sequence[str] | None = None,
        standby_password: str | None = None,
    ) -> None:
        self.endpoints = parse_endpoints(endpoints)
        standby_seeds = parse_endpoints(standby_endpoints) if standby_endpoints else ()
        self._pickled_options = {
            "password": password,
            "use_tls": use_tls,
            "tls_ca_file": tls_ca_file,
            "use_routing": use_routing,
            "lookup_timeout": lookup_timeout,
            "request_timeout": request_timeout,
            "retry_timeout": retry_timeout,
            "signed_ids": signed_ids,
            "model": model,
            "standby_endpoints": standby_seeds,
            "standby_password": standby_password,
        }
        self._lookup_timeout = lookup_timeout
        self._request_timeout = request_timeout
        self._retry_timeout = retry_timeout
        self._model_clause: list[Argument] = [] if model is None else ["MODEL", model]
        self._section_factory: SectionFactory | None = None
        self._dimensions: dict[Dispatcher, int] = {}
        self._id_format = IdFormat(signed_ids)
        self._recent_status: dict[str, Any] = {}
        self._status_expire_time = 0.0
        password = password or os.environ.get("SNAPKNN_PASSWORD")
        self._variable_ca_file: str | None = None
        if use_tls is None and tls_ca_file is None:
            tls_ca_file = self._variable_ca_file = os.environ.get("SNAPKNN_TLS_CA_FILE") or None
        if tls_ca_file is not None:
            check_ca_file(os.fspath(tls_ca_file))

        def create_pool(password: str | None, cluster_id: str | None) -> ConnectionPool:
            return ConnectionPool(
                os.fsdecode(password or "").removeprefix("\ufeff").strip(" \t\r\n") or None,
                use_tls or tls_ca_file is not None,
                None if tls_ca_file is None else os.fspath(tls_ca_file),
                cluster_id,
            )

        self._pool = create_pool(password, cluster_id)
        self._standby_pool = create_pool(standby_password or password, None)
        self._dispatcher = Dispatcher(self._pool, self.endpoints, use_routing, lookup_timeout)
        connect_standby = functools.partial(
            Dispatcher, self._standby_pool, standby_seeds, use_routing, lookup_timeout
        )
        self._reader = Reader(
            self._dispatcher,
            connect_standby if standby_seeds else None,
            min_snapshot,
            lookup_timeout,
            retry_timeout,
        )

    def __reduce__(self) -> tuple[Any, ...]:
        create_client = functools.partial(
            type(self), self.endpoints, **self._pickled_options, cluster_id=self.cluster_id
        )
        state = {"reader": self._reader.get_state(), "standby_cluster_id": self._standby_pool.cluster_id}
        return _load_client, (create_client, self._variable_ca_file), state

    def __setstate__(self, state: dict[str, Any]) -> None:
        # A pickle of release 0.7 has only "_requires_newest", and passes min_snapshot to the constructor.
        if "reader" in state:
            reader_state: ReaderState = state["reader"]
            if reader_state.is_on_standby:
                self._standby_pool.cluster_id = state["standby_cluster_id"]
            self._reader.restore_state(reader_state)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._pool.close_connections()
        self._standby_pool.close_connections()

    @property
    def min_snapshot(self) -> int | None:
        """The newest snapshot that this client has seen. Its lookups never return an older one."""
        return self._reader.min_snapshot

    @property
    def cluster_id(self) -> str | None:
        """The ID that every connection is checked against. None until a node has joined a cluster."""
        return self._pool.cluster_id

    # Writes. Each returns a position once all of its rows are durable.

    def upsert_items(
        self,
        item_ids: Values,
        item_vectors: Values,
        expire_times: times.TimeValues | None = None,
        *,
        labels: LabelRows | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Inserts or replaces any number of items.

        All rows are validated before the first is sent. They are sent in batches of up to 4 MiB, and a
        snapshot may contain only some of the batches. `on_progress` receives the row count of each durable
        batch. `expire_times` are Unix milliseconds, NEVER, aware datetimes or datetime64: one for each item,
        or one for all. `labels` has a list of strings for each item. Without it, the items have none.
        """
        section = self._sections.create_upsert("ITEMS", item_ids, item_vectors, expire_times)
        section = section.add_labels(labels, "labels")
        if section.expire_times is not None and len(section.ids) > _MAX_UNSPLIT_ROW_COUNT:
            times.check_unit(section.expire_times, "expire_times", self._is_on_unix_time)
        return self._send_batches(section, on_progress)

    def upsert_users(
        self,
        user_ids: Values,
        user_vectors: Values,
        *,
        filters: FilterRows | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Inserts or replaces any number of users, in batches like upsert_items.

        `filters` are as for set_filters, and take effect together with their users. Without it, existing
        users keep their filters.
        """
        section = self._sections.create_upsert("USERS", user_ids, user_vectors)
        return self._send_batches(section.add_filters(filters, "filters"), on_progress)

    def update_items(
        self, item_ids: Values, item_vectors: Values, *, on_progress: ProgressCallback | None = None
    ) -> int:
        """Gives live items new vectors and keeps their expire times and labels. Ignores other IDs."""
        section = self._sections.create_upsert("UPDATEITEMS", item_ids, item_vectors)
        return self._send_batches(section, on_progress)

    def relabel_items(
        self, item_ids: Values, labels: LabelRows, *, on_progress: ProgressCallback | None = None
    ) -> int:
        """Replaces the labels of live items with one list of strings each. Ignores other IDs."""
        section = self._sections.create_relabeling(item_ids, labels, ("item_ids", "labels"))
        return self._send_batches(section, on_progress)

    def set_filters(
        self, user_ids: Values, filters: FilterRows, *, on_progress: ProgressCallback | None = None
    ) -> int:
        """Replaces the filters of existing users: one for each user, or one for all. Ignores other IDs.

        With {"any_of": [["lang:de", "lang:en"]], "none_of": ["creator:7"]}, a list has only the items with a
        label of every clause of any_of, and with none of none_of. {} passes every item.
        """
        section = self._sections.create_filtering(user_ids, filters, ("user_ids", "filters"))
        return self._send_batches(section, on_progress)

    def exclude_items(self, user_ids: Values, item_ids: Values) -> int:
        """Keeps item_ids[i] out of the list of user_ids[i]. A single user ID is paired with every item."""
        return self._send_batches(
            self._sections.create_exclusion(user_ids, item_ids, ("user_ids", "item_ids"))
        )

    def expire_items(self, item_ids: Values) -> int:
        """Removes any number of items. Ignores unknown and repeated IDs."""
        return self._send_batches(self._sections.create_removal("EXPIRE", item_ids, "item_ids"))

    def delete_users(self, user_ids: Values) -> int:
        """Removes any number of users. Ignores unknown and repeated IDs."""
        return self._send_batches(self._sections.create_removal("DELUSERS", user_ids, "user_ids"))

    def write_atomically(
        self,
        *,
        item_ids: Values = (),
        item_vectors: Values = (),
        expire_times: times.TimeValues | None = None,
        expired_item_ids: Values = (),
        user_ids: Values = (),
        user_vectors: Values = (),
        deleted_user_ids: Values = (),
        updated_item_ids: Values = (),
        updated_item_vectors: Values = (),
        excluded_user_ids: Values = (),
        excluded_item_ids: Values = (),
        labels: LabelRows | None = None,
        relabeled_item_ids: Values = (),
        relabeled_labels: LabelRows = (),
        filtered_user_ids: Values | None = None,
        filters: FilterRows | None = None,
        source: tuple[str, int, int] | None = None,
        token: str | None = None,
    ) -> int:
        """Sends up to 64 MiB as one request, which a snapshot contains entirely or not at all.

        Calls with the same `token` within 10 minutes are applied once, even from different processes.
        `source` is a Source. If its expected offset is not the stored one, the call raises ConflictError.
        `labels` belong to `item_ids`, and `filters` to `filtered_user_ids`, or by default to `user_ids`.
        """
        users = self._sections.create_upsert("USERS", user_ids, user_vectors)
        if filtered_user_ids is None:
            filtered_user_ids = () if filters is None else users.ids
        sections = [
            self._sections.create_upsert("ITEMS", item_ids, item_vectors, expire_times).add_labels(
                labels, "labels"
            ),
            self._sections.create_removal("EXPIRE", expired_item_ids, "expired_item_ids"),
            users,
            self._sections.create_removal("DELUSERS", deleted_user_ids, "deleted_user_ids"),
            self._sections.create_upsert("UPDATEITEMS", updated_item_ids, updated_item_vectors),
            self._sections.create_exclusion(
                excluded_user_ids, excluded_item_ids, ("excluded_user_ids", "excluded_item_ids")
            ),
        ]
        label_sections = [
            self._sections.create_relabeling(
                relabeled_item_ids, relabeled_labels, ("relabeled_item_ids", "relabeled_labels")
            ),
            self._sections.create_filtering(
                filtered_user_ids, () if filters is None else filters, ("filtered_user_ids", "filters")
            ),
        ]
        # Without these clauses, a cluster before release 0.6.0 accepts the request too.
        sections += [section for section in label_sections if len(section.ids) > 0]
        arguments = [argument for section in sections for argument in section.build_arguments()]
        byte_count = sum(len(argument) for argument in arguments if isinstance(argument, memoryview))
        if byte_count > _MAX_REQUEST_BYTES:
            raise InvalidError(f"the request has {byte_count} bytes; the limit is {_MAX_REQUEST_BYTES}")
        if source is not None:
            arguments += Source(*source).build_arguments()
        return self._send_write(arguments, token)

    def get_offset(self, source_name: str) -> int:
        """Returns the `next_offset` of the source's latest write, or 0 if it has none."""
        arrays.check_scalar_present(source_name, "source_name")
        return int(self._run_command("KNN.OFFSET", source_name))

    # Snapshots.

    def wait_until_visible(self, position: int, timeout: float = 3600.0) -> SnapshotRecord:
        """Returns a snapshot that contains `position`, after which this client's lookups reflect that write.

        Takes the snapshot if the cluster's snapshot interval is 0, without advancing the time of a replay.
        """
        deadline = time.monotonic() + timeout
        record = self._parse_record(self._run_until(deadline, "KNN.INFO"))
        if record.cutoff_position >= position:
            return record
        if json.loads(self._run_until(deadline, "KNN.STATUS", "NOPROBE"))["snapshot_interval_ms"] == 0:
            self._request_snapshot(["KEEPTIME"], deadline)
        return self._wait_for_record("POSITION", int(position), deadline)

    def take_snapshot(
        self, cutoff_time_ms: int | datetime | None = None, timeout: float = 3600.0
    ) -> SnapshotRecord:
        """Takes a cutoff now and waits for its publication. A retry may publish more than one snapshot."""
        deadline = time.monotonic() + timeout
        if cutoff_time_ms is None:
            return self._request_snapshot([], deadline)
        with _report_unknown_outcome():
            return self._request_snapshot(
                ["TIME", times.convert_time(cutoff_time_ms, "cutoff_time_ms")], deadline
            )

    def get_snapshot_record(self, snapshot: int | None = None) -> SnapshotRecord:
        """Returns the record of `snapshot`, or by default of the newest one."""
        return self._get_record(self._dispatcher, snapshot)

    def set_snapshot_interval(self, interval_ms: int) -> None:
        """Changes the cluster's snapshot interval durably. 0: only on request. Needs the admin role."""
        interval_ms = arrays.convert_integer(interval_ms, "interval_ms", 0, 2**63 - 1)
        with _report_unknown_outcome():
            self._run_command("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", interval_ms)

    # Lookups.

    def get_neighbors(
        self,
        user_id: Id,
        *,
        count: int | None = None,
        with_scores: bool = False,
        snapshot: int | None = None,
        require_newest: bool = False,
    ) -> Neighbors:
        """Returns the user's best `count` items (default k).

        The snapshot is at least as new as any that any client has seen. While no node can confirm that, as in
        an outage of the metadata, it is the newest that a reachable node knows, and at least `min_snapshot`.
        `require_newest` waits for the end of such an outage instead. `snapshot` reads exactly that one.
        """
        user_ids = [self._id_format.convert_to_unsigned(user_id, "user_id")]
        reply, _ = self._send_lookup(user_ids, count, with_scores, snapshot, require_newest)
        return results.parse_neighbors(reply, self._id_format)

    def get_neighbor_batch(
        self,
        user_ids: Values,
        *,
        count: int | None = None,
        with_scores: bool = False,
        snapshot: int | None = None,
        require_newest: bool = False,
    ) -> NeighborBatch:
        """Like get_neighbors, for any number of users in one snapshot.

        Raises GoneError if that snapshot is no longer retained before the last user is read.
        """
        ids = self._id_format.convert_ids(user_ids, "user_ids")
        if len(ids) == 0:
            record = self._get_record(self._reader.dispatcher, snapshot)
            blobs = [b""] * (3 if with_scores else 2)
            return results.parse_neighbor_batch(
                [[record.snapshot, blobs, record.cutoff_time_ms]], ids, with_scores
            )
        replies, dispatcher = [], None
        for start in range(0, len(ids), _LOOKUP_USER_COUNT):
            chunk = ids[start : start + _LOOKUP_USER_COUNT].view("<u8").tolist()
            reply, dispatcher = self._send_lookup(
                chunk, count, with_scores, snapshot, require_newest, dispatcher
            )
            replies.append(reply)
            snapshot = replies[0][0]
        return results.parse_neighbor_batch(replies, ids, with_scores)

    def search_items(
        self,
        *,
        vector: Values | None = None,
        user_id: Id | None = None,
        item_id: Id | None = None,
        count: int | None = None,
        after: tuple[float, Id] | None = None,
        excluded_item_ids: Values = (),
        filter: Filter | None = None,
    ) -> Neighbors:
        """Returns the best `count` items (default k, at most 1,000) of the newest snapshot, with scores.

        The query is `vector`, or a user with its filter and exclusions, or an item, which is left out of the
        result. Every result also passes `filter`.
        For the next page, pass the last score and item ID of this one as `after`.
        """
        if sum(query is not None for query in (vector, user_id, item_id)) != 1:
            raise InvalidError("expected exactly one of vector, user_id and item_id")
        command: list[Argument] = ["KNN.SEARCH", "FORMAT", "BLOB", "WITHSCORES", "WITHCUTOFF"]
        if count is not None:
            command += ["COUNT", int(count)]
        if after is not None:
            arrays.check_scalar_present(after[0], "after[0]")
            command += [
                "AFTER",
                repr(float(after[0])),
                self._id_format.convert_to_unsigned(after[1], "after[1]"),
            ]
        if len(excluded_ids := self._id_format.convert_ids(excluded_item_ids, "excluded_item_ids")) > 0:
            command += ["EXCLUDE", arrays.view_bytes(excluded_ids)]
        if filter is not None:
            command += ["FILTER", memoryview(convert_filter(filter, "filter"))]
        if vector is not None:
            return results.parse_search_result(self._search_by_vector(command, vector), self._id_format)
        if user_id is not None:
            command += ["USER", self._id_format.convert_to_unsigned(user_id, "user_id")]
        else:
            command += ["ITEM", self._id_format.convert_to_unsigned(item_id, "item_id")]
        reply, _ = self._reader.read_recent(command, self._request_timeout)
        return results.parse_search_result(reply, self._id_format)

    # The change feed.

    def get_changes(self, snapshot: int, shards: Sequence[int] | None = None) -> Changes:
        """Returns the users of `shards` (default: all) whose entries differ from the previous snapshot.

        Raises GoneError if the changes of `snapshot` are no longer retained.
        """
        if self._reader.has_standby():
            self._reader.follow_switch()
        return self._get_changes(self._reader.dispatcher, snapshot, shards)

    def follow_changes(self, after_snapshot: int, shards: Sequence[int] | None = None) -> Iterator[Changes]:
        """Yields get_changes for each snapshot after `after_snapshot`, once it is published.

        Never ends, but raises GoneError once the reads have moved to another cluster.
        """
        shards = None if shards is None else tuple(shards)  # An iterator would last for only one snapshot.
        with STATE_LOCK:
            dispatcher, move_count = self._reader.dispatcher, self._reader.move_count

        def is_published(snapshot: int) -> bool:
            try:
                if self._reader.move_count == move_count:
                    self._reader.follow_switch()
                if self._reader.move_count == move_count:
                    return self._get_record(dispatcher).snapshot >= snapshot
                destination = "another cluster"
            except MovedError as error:
                destination = error.endpoint
            raise GoneError(f"the reads have moved to {destination} after snapshot {snapshot - 1}")

        def generate_changes() -> Iterator[Changes]:
            for snapshot in itertools.count(after_snapshot + 1):
                while not is_published(snapshot):
                    time.sleep(_SNAPSHOT_POLL_INTERVAL)
                yield self._get_changes(dispatcher, snapshot, shards)

        return generate_changes()

    # Inspection. It may be ahead of the newest snapshot, and behind the newest write.

    def get_item(self, item_id: Id) -> StoredItem | None:
        record = self._inspect_row("KNN.ITEM", self._id_format.convert_to_unsigned(item_id, "item_id"))
        if record is None:
            return None
        time_ms = record["expire_time_ms"]
        return StoredItem(
            np.frombuffer(record["vector"], "<f4"),
            None if time_ms is None else int(time_ms),
            tuple(json.loads(record.get("labels", "[]"))),
        )

    def get_user_vector(self, user_id: Id) -> vectors.Vectors | None:
        record = self._inspect_row("KNN.USER", self._id_format.convert_to_unsigned(user_id, "user_id"))
        return None if record is None else np.frombuffer(record["vector"], "<f4")

    def get_user_filter(self, user_id: Id) -> dict[str, Any] | None:
        """Returns the filter with its labels in sorted order, {} for a user without one, or None."""
        record = self._inspect_row("KNN.USER", self._id_format.convert_to_unsigned(user_id, "user_id"))
        return None if record is None else dict(json.loads(record.get("filter", "{}")))

    def get_history(self, count: int = 20, *, only_late: bool = False) -> list[dict[str, Any]]:
        """Returns the newest `count` snapshots as `snapknn history --json` lists them, oldest first."""
        entries: list[dict[str, Any]] = []
        while True:
            page_size = min(int(count) - len(entries), _MAX_HISTORY_COUNT)
            options: list[Argument] = ["COUNT", page_size, *(["LATE"] if only_late else [])]
            if entries:
                options += ["BEFORE", entries[0]["record"]["snapshot"]]
            page = json.loads(self._run_command("KNN.HISTORY", *options))["snapshots"]
            entries[:0] = page
            if len(page) < page_size or len(entries) == int(count):
                break
        if entries:
            self._observe_snapshot(entries[-1]["record"]["snapshot"])
        return entries

    def get_status(self) -> dict[str, Any]:
        """Returns what `snapknn status --json` prints."""
        status: dict[str, Any] = json.loads(self._run_command("KNN.STATUS"))
        self._observe_snapshot(int(status["snapshot"]["snapshot"]))
        return status

    @property
    def _sections(self) -> SectionFactory:
        # On Python 3.11, a cached_property would hold a lock during this request, which a fork inherits.
        if self._section_factory is None:
            status = self._get_recent_status()
            self._section_factory = SectionFactory(status["dimension"], status["metric"], self._id_format)
        return self._section_factory

    def _is_on_unix_time(self) -> bool:
        status = json.loads(self._run_command("KNN.STATUS", "NOPROBE"))
        return bool(
            status["snapshot_interval_ms"]
            or int(status["snapshot"]["cutoff_time_ms"]) >= times.MIN_UNIX_TIME_MS
        )

    def _get_recent_status(self) -> dict[str, Any]:
        if time.monotonic() >= self._status_expire_time:
            self._recent_status = json.loads(self._run_command("KNN.STATUS", "NOPROBE"))
            self._status_expire_time = time.monotonic() + _STATUS_LIFETIME
        return self._recent_status

    def _run_command(self, *command: Argument, dispatcher: Dispatcher | None = None) -> Any:
        return (dispatcher or self._dispatcher).run_command(
            command, self._request_timeout, self._retry_timeout
        )

    def _get_record(self, dispatcher: Dispatcher, snapshot: int | None = None) -> SnapshotRecord:
        selector: list[Argument] = [] if snapshot is None else ["SNAPSHOT", int(snapshot)]
        record = results.parse_snapshot_record(
            self._run_command("KNN.INFO", *selector, dispatcher=dispatcher)
        )
        self._reader.observe_snapshot(record.snapshot, dispatcher)
        return record

    def _get_changes(self, dispatcher: Dispatcher, snapshot: int, shards: Sequence[int] | None) -> Changes:
        run_command = functools.partial(self._run_command, dispatcher=dispatcher)

        def fetch_user_ids(shard: int) -> Any:
            return run_command("KNN.CHANGES", "SNAPSHOT", int(snapshot), "SHARD", int(shard))[1]

        if shards is None:
            shards = range(json.loads(run_command("KNN.STATUS", "NOPROBE"))["shard_count"])
        blob = b"".join(map_concurrently(fetch_user_ids, shards, _CONCURRENT_SHARD_COUNT))
        self._reader.observe_snapshot(int(snapshot), dispatcher)
        return Changes(int(snapshot), self._id_format.parse_blob(blob))

    def _send_write(self, arguments: list[Argument], token: str | None = None) -> int:
        token = secrets.token_hex(16) if token is None else token
        arrays.check_scalar_present(token, "token")  # Every NaN would be the same token.
        return int(
            self._run_command(
                "KNN.WRITE", "REQUEST", token, "FORMAT", "BLOB", *self._model_clause, *arguments
            )
        )

    def _send_batches(self, section: Section, on_progress: ProgressCallback | None = None) -> int:
        def get_paced_row_count() -> int:
            field = _PACED_ROW_COUNT_FIELDS.get(section.keyword)
            if field is None or len(section.ids) <= _MAX_UNSPLIT_ROW_COUNT:
                return 0
            return int(self._get_recent_status()[field])

        flags: list[Argument] = ["INITIALLOAD"] if len(section.ids) >= _MIN_INITIAL_LOAD_ROW_COUNT else []
        return send_batches(
            section, lambda arguments: self._send_write(flags + arguments), get_paced_row_count, on_progress
        )

    def _run_until(self, deadline: float, *command: Argument) -> Any:
        return self._dispatcher.run_command(
            command, self._request_timeout, deadline - time.monotonic(), wait_deadline=deadline
        )

    def _build_wait_clause(self, deadline: float) -> list[Argument]:
        """A working node answers well within `request_timeout`, so silence means that it has failed."""
        return ["TIMEOUT", max(int(min(deadline - time.monotonic(), self._request_timeout / 2) * 1000), 1)]

    def _request_snapshot(self, time_arguments: list[Argument], deadline: float) -> SnapshotRecord:
        try:
            arguments = [*self._build_wait_clause(deadline), *time_arguments]
            return self._parse_record(self._run_until(deadline, "KNN.SNAPSHOT", *arguments))
        except UnpublishedError as error:
            snapshot = error.number
        return self._wait_for_record("SNAPSHOT", snapshot, deadline)

    def _wait_for_record(self, selector: str, number: int, deadline: float) -> SnapshotRecord:
        while True:
            wait_clause = self._build_wait_clause(deadline) if selector == "POSITION" else []
            try:
                return self._parse_record(
                    self._run_until(deadline, "KNN.INFO", selector, number, *wait_clause)
                )
            except UnpublishedError as error:
                if time.monotonic() >= deadline:
                    raise UnavailableError(f"the timeout has passed: {error}") from None
            time.sleep(_SNAPSHOT_POLL_INTERVAL)

    def _send_lookup(
        self,
        user_ids: list[int],
        count: int | None,
        with_scores: bool,
        snapshot: int | None,
        require_newest: bool,
        dispatcher: Dispatcher | None = None,
    ) -> tuple[list[Any], Dispatcher]:
        """Also returns the cluster that has answered. `dispatcher` selects that of `snapshot`."""
        options: list[Argument] = []
        if count is not None:
            options += ["COUNT", int(count)]
        if with_scores:
            options.append("WITHSCORES")
        options += ["FORMAT", "PACKED", "WITHCUTOFF", "USERS", user_ids]
        if snapshot is None:
            return self._reader.read_recent(
                ["KNN.GET", *options], self._lookup_timeout, user_ids[0], requires_newest=require_newest
            )
        dispatcher = dispatcher or self._reader.dispatcher
        reply = dispatcher.run_command(
            ["KNN.GET", "SNAPSHOT", int(snapshot), *options],
            self._lookup_timeout,
            self._retry_timeout,
            user_ids[0],
        )
        self._reader.observe_snapshot(reply[0], dispatcher)
        return reply, dispatcher

    def _search_by_vector(self, command: list[Argument], vector: Values) -> Any:
        """The clusters may differ in dimension and model, so an invalid query may be for the other one."""
        dispatcher = self._reader.dispatcher
        try:
            if dispatcher not in self._dimensions:
                self._dimensions[dispatcher] = dispatcher.fetch_status(self._retry_timeout)["dimension"]
            matrix = vectors.convert_matrix(vector, "vector", 1, self._dimensions[dispatcher])
            query: list[Argument] = ["VECTOR", arrays.view_bytes(vectors.round_vectors(matrix))]
            return self._reader.read_recent([*command, *self._model_clause, *query], self._request_timeout)[0]
        except InvalidError:
            if self._reader.has_standby():
                self._reader.follow_switch()
            if self._reader.dispatcher is dispatcher:
                raise
        return self._search_by_vector(command, vector)

    def _inspect_row(self, command_name: str, row_id: int) -> dict[str, Any] | None:
        if (reply := self._run_command(command_name, row_id)) is None:
            return None
        record = results.parse_record(reply)
        self._observe_snapshot(int(record["snapshot"]))
        return record

    def _parse_record(self, reply: list[Any]) -> SnapshotRecord:
        record = results.parse_snapshot_record(reply)
        self._observe_snapshot(record.snapshot)
        return record

    def _observe_snapshot(self, snapshot: int) -> None:
        self._reader.observe_snapshot(snapshot, self._dispatcher)


@contextlib.contextmanager
def _report_unknown_outcome() -> Iterator[None]:
    """Encloses a change that is no write: even one that got TRYAGAIN may take effect."""
    try:
        yield
    except UnavailableError as error:
        raise UnknownOutcomeError(str(error)) from None


def _load_client(create_client: Callable[..., Client], variable_ca_file: str | None) -> Client:
    """A client whose TLS came from $SNAPKNN_TLS_CA_FILE keeps it in a process without that variable."""
    if variable_ca_file is None:
        return create_client()
    return create_client(tls_ca_file=os.environ.get("SNAPKNN_TLS_CA_FILE") or variable_ca_file)
