"""The coordinator does not keep sending its transactions through a slow member."""

import contextlib
import time

from tests.metadata.members import CLIENT_PORT, create_hosts, wait_for_phase
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.metadata.test_slow_rejoin import ClientPortProxy, run_proxy
from tests.support.client import wait_until

DELAY_S = 0.15  # Below the hedge delay of a transaction.


def test_coordinator_switches_to_a_faster_member(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    host, *proxy_hosts = create_hosts(4)
    transaction_proxies, slow_proxy = [], None

    class DelayingProxy(ClientPortProxy):
        def forward_request(self, path, request):
            if path == "/v3/kv/txn":
                transaction_proxies.append(self)
            if self is slow_proxy:
                time.sleep(DELAY_S)
            return super().forward_request(path, request)

    with contextlib.ExitStack() as stack:
        for proxy_host, member in zip(proxy_hosts, members, strict=True):
            stack.enter_context(run_proxy(DelayingProxy(proxy_host, member.host)))
        stack.enter_context(run_node(tmp_path, host, f":{CLIENT_PORT},".join(proxy_hosts)))
        insert_item(host, 1)
        slow_proxy = transaction_proxies[-1]
        wait_until(lambda: slow_proxy not in transaction_proxies[-3:], "transactions avoid the slow member")
        assert insert_item(host, 2) == 2
