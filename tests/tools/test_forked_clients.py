"""A process that is forked beside a working Python client inherits no held lock."""

import os
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import snapknn
from tests.support.cluster import REPOSITORY_DIRECTORY

FIRST_CALLS = """
import sys
import snapknn
old_names = set(sys.modules)
client = snapknn.Client(sys.argv[1])
client.upsert_items([2, 1], [[1] * 8] * 2, expire_times=4 * 10**12)
client.upsert_users(["7"], [[1] * 8])
client.exclude_items(7, [1])
client.wait_until_visible(client.expire_items([3, 3]))
client.get_neighbor_batch([7], with_scores=True)
client.search_items(user_id=7)
client.get_changes(client.take_snapshot().snapshot)
print(*sys.modules.keys() - old_names)
"""


@pytest.fixture(scope="module")
def secured_cluster(start_module_cluster):
    return start_module_cluster(node_count=1, flags=["--secure"])


@pytest.fixture
def endpoint(secured_cluster, monkeypatch):
    security = secured_cluster.directory / "security"
    monkeypatch.setenv("SNAPKNN_TLS_CA_FILE", str(security / "ca.pem"))
    monkeypatch.setenv("SNAPKNN_PASSWORD", (security / "admin.password").read_text())
    return secured_cluster.endpoints[0]


def test_calls_import_no_module(endpoint, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY / "clients/python/src"))
    assert subprocess.check_output([sys.executable, "-c", FIRST_CALLS, endpoint]).split() == []


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize(
    ("owner", "name"), [(ssl, "create_default_context"), (ssl.SSLSocket, "do_handshake")]
)
def test_fork_waits_for_openssl(endpoint, monkeypatch, owner, name):
    function, is_running = getattr(owner, name), threading.Event()

    def call_slowly(*arguments, **options):
        is_running.set()
        time.sleep(0.2)
        is_running.clear()
        return function(*arguments, **options)

    monkeypatch.setattr(owner, name, call_slowly)
    (thread := threading.Thread(target=lambda: snapknn.Client(endpoint).close())).start()
    assert is_running.wait(60)
    if (process_id := os.fork()) == 0:
        os._exit(is_running.is_set())
    thread.join()
    assert os.waitpid(process_id, 0)[1] == 0


def list_open_sockets():
    targets = (path.resolve().name for path in Path("/proc/self/fd").iterdir())
    return {target for target in targets if target.startswith("socket:")}


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_child_closes_only_its_copies_of_tls_sockets(endpoint):
    other_sockets = list_open_sockets()
    with snapknn.Client(endpoint, use_routing=False) as client:
        client.get_status()
        client_sockets = list_open_sockets() - other_sockets
        assert client_sockets
        if (process_id := os.fork()) == 0:
            os._exit(len(list_open_sockets() & client_sockets))
        assert os.waitpid(process_id, 0)[1] == 0
        client.get_status()
        assert list_open_sockets() - other_sockets == client_sockets
