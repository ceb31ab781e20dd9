"""The only DNS server of a test that runs in its own network and mount namespaces."""

import socket
import struct
import threading
from pathlib import Path

from tests.fault.network import run_command

_HEADER_SIZE = 12
_TYPE_A = b"\0\1"
_FLAGS_FOUND, _FLAGS_NO_SUCH_NAME = 0x8580, 0x8583
_POINTER_TO_QUESTION_NAME = 0xC00C


class NameServer:
    """Answers a query for "NAME.test" with `addresses[NAME]`, or drops it while `is_silent` is set."""

    def __init__(self, listen_address: str, directory: Path) -> None:
        self.addresses: dict[str, str] = {}
        self.answered_names: set[tuple[str, str]] = set()  # Pairs of the client's address and NAME.
        self.is_silent = False
        configuration = directory / "resolv.conf"
        # A query that is dropped blocks its caller for longer than any timeout of a test.
        configuration.write_text(f"nameserver {listen_address}\noptions timeout:30 attempts:5\n")
        run_command("mount", "--bind", configuration, "/etc/resolv.conf")
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((listen_address, 53))
        threading.Thread(target=self._answer_queries, daemon=True).start()

    def _answer_queries(self) -> None:
        while True:
            query, client = self._socket.recvfrom(1500)
            if self.is_silent:
                continue
            question = query[_HEADER_SIZE : query.index(0, _HEADER_SIZE) + 5]
            name = question[1 : 1 + question[0]].decode()
            address = self.addresses.get(name)
            answer = b""
            if address and question[-4:-2] == _TYPE_A:
                answer = struct.pack(">HHHIH", _POINTER_TO_QUESTION_NAME, 1, 1, 0, 4)
                answer += socket.inet_aton(address)
            flags = _FLAGS_FOUND if address else _FLAGS_NO_SUCH_NAME
            header = query[:2] + struct.pack(">5H", flags, 1, bool(answer), 0, 0)
            self._socket.sendto(header + question + answer, client)
            self.answered_names.add((client[0], name))
