"""With podManagementPolicy Parallel, a rolling update does not wait for an unready pod of a lower ordinal."""

import re

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.cluster import REPOSITORY_DIRECTORY


@expect_failure("both StatefulSets are Parallel, with the default update strategy", is_deterministic=True)
def test_manifest_guards_updates_against_unready_pods():
    """Checks only the manifest, since the tests have no Kubernetes controller."""
    manifest = re.sub(r"#.*", "", (REPOSITORY_DIRECTORY / "deploy/kubernetes.yaml").read_text())
    stateful_sets = [document for document in manifest.split("\n---\n") if "kind: StatefulSet" in document]
    assert len(stateful_sets) == 2
    unguarded_names = [
        re.search(r"name: (\S+)", document)[1]
        for document in stateful_sets
        if "podManagementPolicy: Parallel" in document and "updateStrategy:" not in document
    ]
    check_promise(not unguarded_names, f"{unguarded_names} are updated while a pod is unready")
