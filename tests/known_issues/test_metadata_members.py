"""Metadata members that do not recover, although a majority is intact."""

from tests.known_issues.expected_failure import check_promise_within, expect_failure
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts, try_write
from tests.metadata.test_slow_rejoin import delay_rejoin, suspend_etcd
from tests.support.client import wait_until

RECOVERY_TIMEOUT_S = 20  # A recovery takes a few seconds.


@expect_failure("restarted nodes are no witnesses for two restarted members", is_deterministic=True)
@run_in_namespaces
def test_cluster_restarts_without_one_member(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    lost_member, *other_hosts = bed.hosts
    lost_member.kill()
    wait_until(lambda: try_write(bed), "two members accept a write")
    for host in other_hosts:
        host.kill()
    for host in other_hosts:
        host.start()
    check_promise_within(RECOVERY_TIMEOUT_S, lambda: try_write(bed), "writes resume")


@expect_failure("each quorum needs a promoted member until its retired voter is gone", is_deterministic=False)
def test_three_of_five_members_write_while_a_promoted_member_is_slow(tmp_path):
    with delay_rejoin(tmp_path, "/v3/lease/leases") as members, suspend_etcd(members[2]):
        check_promise_within(10, lambda: members[0].try_write("key", "value"), "three members accept a write")
