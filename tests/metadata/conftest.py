import shutil

import pytest

from tests.metadata.members import (
    create_hosts,
    create_supervised_member,
    create_unsupervised_member,
    kill_members,
)


@pytest.fixture
def start_member_cluster(tmp_path, request):
    """Starts members without nodes. Whichever members the returned list holds after the test are killed."""
    clusters = []
    failure_count = request.session.testsfailed

    def start_cluster(member_count=3, is_supervised=True, etcd_directory=None):
        hosts = create_hosts(member_count)
        create_member = create_supervised_member if is_supervised else create_unsupervised_member
        clusters.append([create_member(tmp_path, host, hosts) for host in hosts])
        for member in clusters[-1]:
            member.start(etcd_directory)
        return clusters[-1]

    yield start_cluster
    for members in clusters:
        kill_members(members)
    # etcd preallocates 128 MB for each replica. The logs stay.
    if request.session.testsfailed == failure_count:
        for path in tmp_path.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
