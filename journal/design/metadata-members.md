# Metadata members: identity, damaged logs, quorum size and browsers

Four faults lost metadata under default settings. [witnesses.md](witnesses.md) covers the recovery without a member.

## Another cluster's directory

At a full restart, the most advanced log won, and a staging cluster that had restarted more often had the higher term. The two intact
members copied it and deleted their own.

The cluster's ID is now the name of an empty file. A field in `member.json` was the first idea, but a malformed `member.json` is tolerated
as an old disk, and would have made a foreign directory anonymous again. Directories of format version 1 have no ID, so they take the etcd
cluster ID from their WAL, which the members of one generation share. The price is that a version 1 disk from an earlier generation looks
foreign and must be emptied. Not solved: two empty members and one foreign directory become a copy of the foreign cluster, which cannot be told
from two lost disks. Nothing is deleted in that case.

The ID does not tell a cluster from its copy, such as a staging cluster made from production's disks, or a member that once ran alone with the wrong
`--members`. A copy always begins with a recovery of all its members, though. So a member stores the term of that recovery, and the members wait if most of their
logs predate it, or if two logs have different generations at one term. The term is stored only once etcd serves: otherwise a crash during an ordinary
recovery would look the same. The price is that two old disks beside an intact one must now be emptied by hand.

The temporary directory was `scratch/`, which users have too. It is now `replica-ID.tmp/`. Refusing every directory that is not empty
was rejected, because of `lost+found` and because other names do no harm.

## A flipped bit in the log

The reader took the first invalid record of the last file for an interrupted write. etcd's own test, that a sector of the record is
all zeros, is not enough:

| Damage | Why that test takes it for an interrupted write | What catches it |
|---|---|---|
| A bit in the frame's length | The longer record reaches into the preallocated zeros | The record's own protobuf length must agree |
| A bit in an entry that has 512 zero bytes, as a placement on node 0 can | It has a sector of zeros | A record after a later hard state proves a sync |
| A bit in the record's type | The checksum does not cover the type, so the record is valid | The data must be plausible for the type |

A unit test flips every bit of a log, and cuts its last write at every byte and every subset of sectors. A file that loses whole records at its
end still looks like an old disk, which only the nodes can detect.

## The quorum while members rejoin

A rejoining member removed its voter first. With two of five doing so, three voters remained, and two disks committed a write.

| Option | Result |
|---|---|
| Refuse a removal below N - 1 voters | Rejected on paper: the check and the removal are not atomic, and a member that dies as a learner locks the others out |
| Promote the new identity, then remove the old one | Chosen. There are never fewer than N voters |

etcd refuses two members with one URL, so the old voter first gets a URL at which nothing listens. For a few milliseconds there are N + 1 voters. If
the member dies just then, two of three members are two of four voters; they notice that and recover as a majority.

One race remains. A member removes a learner whose supervisor does not answer, and etcd has no conditional removal, so a request that is delayed
past the promotion removes a voter. N - 1 voters still need a majority of N, so it takes two such requests at once to shrink the quorum.

## Web pages

etcd's JSON gateway takes a `text/plain` POST, and with DNS rebinding a page could also send Raft messages to the peer port.

| Option | Result |
|---|---|
| `--cors` | Hides the response, but the request still runs |
| etcd on Unix sockets, behind a filtering proxy in the supervisor | Not built: one more hop for each of the about six messages of a commit |
| `--host-whitelist` with a name that is illegal in a URL, and `--peer-auto-tls` | Chosen: two flags and one header |

Four alternating runs of 800 serial writes on 5 nodes, at a load average of 60 on 32 cores, cannot resolve the cost of TLS between the members: they used
6.4 to 10.0 ms of CPU time per write with it, and 5.8 to 7.9 ms without.

## etcd 3.5

Read against Debian's source of 3.5.16. It restores the membership from the snapshot's v2 store and replays configuration changes over it, as 3.4 does, so
no code depends on the release. The code that knows etcd's files is `wal_file.cc`, `raft_log.cc` and `etcd_format.proto`. 3.6 is untested and refused.

A node tells a supervised etcd from another one by the Raft term in every response, since only a recovery raises it to 2^32. A marker key would have needed a write
before the first read, and could be copied.

## The image and the manifest

No container engine or Kubernetes cluster was available. What was run:

- `buildah` with chroot isolation built the recipe, on a base image made by `debootstrap` in place of `debian:13-slim`.
- It ran the seven pods of the manifest from that image, as user 700, with their names in `/etc/hosts` and a secret of mode 644 on a read-only tmpfs. They formed a cluster.
- A real `kube-apiserver` accepted the manifest with strict validation, and without a warning from the `restricted` pod security profile.
- `test_kubernetes.py` runs the manifest's arguments and probes as local processes.

No kubelet, cluster DNS, persistent volume or rolling update was exercised.
