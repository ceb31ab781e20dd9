"""Which nodes hold a user. Any node answers any command, so a stale table costs only an extra hop."""

import binascii
import json
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from snapknn.errors import InvalidError

_MASK = 2**64 - 1
_SLOT_COUNT = 16384
_SAMPLED_USERS_PER_NODE = 8


def get_shard_index(user_id: int, shard_count: int, shard_hash: str = "splitmix64") -> int:
    """Equals ShardMap::GetShard of src/base/shard_map.h."""
    if shard_hash == "crc16":
        slot = binascii.crc_hqx(b"%d" % user_id, 0) % _SLOT_COUNT
        short_length, long_count = divmod(_SLOT_COUNT, shard_count)
        return min(slot // short_length, (slot + shard_count - long_count) // (short_length + 1))
    value = ((user_id ^ (user_id >> 30)) * 0xBF58476D1CE4E5B9) & _MASK
    value = ((value ^ (value >> 27)) * 0x94D049BB133111EB) & _MASK
    return (((value ^ (value >> 31)) >> 32) * shard_count) >> 32


def expand_endpoint(endpoint: str) -> list[str]:
    """Returns the nodes' endpoints if `endpoint` is the directory of a local cluster, or else `endpoint`."""
    if not os.path.isdir(endpoint):  # noqa: PTH112 (Path.is_dir raises in an unreadable working directory)
        return [endpoint]
    try:
        processes = json.loads(Path(endpoint, "cluster.json").read_text())["processes"]
        return [process["endpoint"] for process in processes if process["role"] == "node"]
    except (OSError, ValueError, LookupError, TypeError) as error:
        raise InvalidError(f"endpoint {endpoint!r} is a directory without a valid cluster.json") from error


def parse_endpoints(endpoints: str | os.PathLike[str] | Sequence[str]) -> tuple[str, ...]:
    """Converts the argument `endpoints` of Client to at least one HOST:PORT."""
    if isinstance(endpoints, os.PathLike):
        endpoints = [os.fspath(endpoints)]
    elif isinstance(endpoints, str):
        endpoints = endpoints.split(",")
    result = tuple(endpoint for value in endpoints for endpoint in expand_endpoint(str(value).strip()))
    for endpoint in result or [""]:
        split_endpoint(endpoint)
    return result


def split_endpoint(endpoint: str) -> tuple[str, int]:
    host, _, port = endpoint.rpartition(":")
    if "/" in host or not (host and port.isdecimal() and 0 < int(port) < 2**16):
        raise InvalidError(
            f"endpoint is {endpoint!r}; expected HOST:PORT or the directory of a local cluster"
        )
    return host.strip("[]"), int(port)


@dataclass(frozen=True)
class RoutingTable:
    endpoints: Sequence[str] = ()
    shard_owners: Sequence[Sequence[str]] = ()
    shard_hash: str = "splitmix64"

    def get_owners(self, user_id: int) -> Sequence[str]:
        if not self.shard_owners:
            return ()
        return self.shard_owners[get_shard_index(user_id, len(self.shard_owners), self.shard_hash)]

    def find_owned_user_ids(self) -> dict[str, int]:
        """Maps endpoints to the ID of a user that they hold. It may omit a node with very few shards."""
        user_ids = range(_SAMPLED_USERS_PER_NODE * len(self.endpoints))
        return {endpoint: user_id for user_id in user_ids for endpoint in self.get_owners(user_id)}


def parse_routing_table(reply: list[Any], seed_endpoints: Sequence[str]) -> RoutingTable:
    """Converts the reply to KNN.NODES WITHHASH, from which release 0.6 omits the hash.

    Returns an empty table if it lists loopback addresses but none of `seed_endpoints`. The client is then
    behind a tunnel or a proxy, and on its own host those addresses may belong to another cluster.
    """
    endpoints = [endpoint.decode() for endpoint in reply[1]]
    if any(map(_is_loopback, endpoints)):
        seed_ports = {split_endpoint(seed)[1] for seed in seed_endpoints if _is_loopback(seed)}
        if seed_ports.isdisjoint(split_endpoint(endpoint)[1] for endpoint in endpoints):
            return RoutingTable()
    shard_owners = [[endpoints[index] for index in indices] for indices in reply[2]]
    return RoutingTable(endpoints, shard_owners, reply[3].decode() if len(reply) > 3 else "splitmix64")


def _is_loopback(endpoint: str) -> bool:
    return endpoint.startswith(("127.", "localhost:", "[::1]:"))
