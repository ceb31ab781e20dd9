"""A metadata leader whose reads stay below the threshold of a leadership transfer."""

from tests.fault.packet_delay import delay_packets
from tests.known_issues.expected_failure import check_promise_within, expect_failure
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts


@expect_failure("only reads above 200 ms count as slow", is_deterministic=False)
@run_in_namespaces
def test_leader_with_a_short_link_delay_transfers_its_leadership(tmp_path):
    bed = create_testbed(tmp_path)
    start_hosts(bed)
    leader = bed.find_metadata_leader()
    with delay_packets([leader.address], 0.12):
        check_promise_within(15, lambda: bed.find_metadata_leader() is not leader, "another member leads")
