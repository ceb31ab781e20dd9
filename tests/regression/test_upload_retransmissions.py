"""A small node must not shrink an upload's receive buffer below the window that it has advertised."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.regression.test_memory_capacity import SMALL_LIMIT_MB

CLIENT_COUNT, CONNECTION_COUNT, PAYLOAD_BYTES = 8, 80, 4 << 20
TCP_INFO_LAYOUT = struct.Struct("100xI112xI")  # tcpi_total_retrans and tcpi_dsack_dups in struct tcp_info.


def count_lost_packets(endpoint):
    request = b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n" % (PAYLOAD_BYTES, bytes(PAYLOAD_BYTES))
    with (
        socket.create_connection(endpoint.split(":"), 120) as connection,
        connection.makefile("rb") as reader,
    ):
        for _ in range(3):
            connection.sendall(request)
            if reader.readline().startswith(b"$"):
                reader.read(PAYLOAD_BYTES + 2)
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_LAYOUT.size)
    # A delayed acknowledgment causes a retransmission without a loss, which arrives as a duplicate.
    retransmission_count, duplicate_count = TCP_INFO_LAYOUT.unpack(info)
    return retransmission_count - duplicate_count


@pytest.mark.slow
def test_uploads_over_loopback_lose_few_packets(start_limited_cluster):
    cluster, _ = start_limited_cluster(SMALL_LIMIT_MB, node_count=1)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        packet_count = sum(executor.map(count_lost_packets, cluster.endpoints * CONNECTION_COUNT))
    assert packet_count <= CONNECTION_COUNT
