"""Replicas that metadata members use without proof."""

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.metadata import conftest
from tests.metadata.members import start_members
from tests.metadata.test_verification import create_diverged_member

start_member_cluster = conftest.start_member_cluster


@expect_failure("etcd answers before its supervisor has compared it with the others", is_deterministic=False)
def test_diverged_member_that_passes_its_checksums_never_answers(start_member_cluster):
    members = start_member_cluster()
    pairs = create_diverged_member(members)
    start_members(members)
    check_promise(members[0].read_all() == pairs, "the diverged member has answered")
