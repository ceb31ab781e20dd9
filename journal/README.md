# Journal

`design/` has one entry per design decision, with the options, their measurements and the failed attempts.
`fixes/` has one per fault, by area. An entry describes the code of its time;
[docs/](../docs) describes the current release.
`python3 tools/write_journal_index.py` writes this index.

## design

- [The block filter on AMX tiles](design/amx-filter.md)
- [The ARM build](design/arm-build.md)
- [Conditioning the axes of inner products](design/axis-conditioning.md)
- [The baseline](design/baseline.md)
- [Measure the relatives of the storms, and what a writer sees](design/benchmark-scenarios.md)
- [The bytes and reads of a fan](design/burst-deltas.md)
- [A fan's edit without postings](design/burst-lists.md)
- [One round per burst](design/burst-pacing.md)
- [A flat scan for a burst's fans](design/burst-search.md)
- [Where the time of a burst goes](design/burst-time.md)
- [Change records as bitmaps](design/change-record-bitmaps.md)
- [The time of CI](design/ci-time.md)
- [Principal components per cluster](design/cluster-rotation.md)
- [Rolling upgrades by one cluster version](design/cluster-version.md)
- [Lists with a cold part](design/cold-lists.md)
- [One scheduler for the shards' histories](design/compaction-scheduler.md)
- [Cones](design/cones.md)
- [Longer lists for users that consume theirs](design/consumer-reserves.md)
- [One compare-and-swap key, and leases by observation](design/coordination.md)
- [Unlinked files, full file systems and the directory lock](design/data-directory.md)
- [Pack old deltas into runs, and slice the coordinator's work](design/delta-runs.md)
- [The code against what it relies on](design/dependencies.md)
- [Admission by the lists' budgets](design/disk-admission.md)
- [Background work and due rounds](design/due-rounds-first.md)
- [Make every round's delta durable, instead of replaying the log](design/durable-deltas.md)
- [Figures of releases up to 0.7.0](design/earlier-figures.md)
- [Shards on the row cache](design/engine-rows.md)
- [Erase deleted users by compacting shards](design/erasure.md)
- [A stopping node hands over first](design/evacuation.md)
- [Exclusions as a base and layers](design/exclusion-layers.md)
- [Exclusions, ad hoc searches and changed users in the engine](design/exclusions.md)
- [Client buffers, JSON and payload copies](design/front-end.md)
- [Preparing the full size](design/full-size-preparation.md)
- [The full-size run](design/full-size-run.md)
- [Hot items under a recency component](design/hot-items-under-recency.md)
- [Import, resuming and backup](design/import-and-backup.md)
- [Refits and tree maintenance that follow a budget](design/incremental-refit.md)
- [Index images](design/index-images.md)
- [The initial join](design/initial-join.md)
- [Which lists to repair after release 0.7.0](design/inner-product-repair.md)
- [Load items on all threads](design/item-load.md)
- [The Kafka example](design/kafka-example.md)
- [The filter and the join](design/kernel.md)
- [Labels in the capacity model](design/label-admission.md)
- [Labels and filters in the interfaces](design/label-interfaces.md)
- [Labels and filters in the engine](design/labels-and-filters.md)
- [One node of 32 threads](design/large-node.md)
- [Concurrent large writes exceeded the memory limit](design/large-writes-in-parts.md)
- [Memory and disk limits](design/limits.md)
- [An entry budget and a delta quota](design/list-budgets.md)
- [Fencing the runs of a load](design/load-runs.md)
- [Default lookups without a coordinator](design/lookups-without-a-coordinator.md)
- [Serving lookups](design/lookups.md)
- [Measurements of the whole cluster](design/measurements.md)
- [3 million users and 20 million items under a real memory limit](design/memory-limit.md)
- [What counts as a node's overhead](design/memory-overhead.md)
- [Metadata members: identity, damaged logs, quorum size and browsers](design/metadata-members.md)
- [Switching readers to another cluster](design/model-switch.md)
- [One prediction of a node's usage](design/node-usage.md)
- [Pace writes by the measured time of rounds](design/pacing.md)
- [Exports in pages, and their leases](design/paged-export.md)
- [Partitions in pages](design/partition-pages.md)
- [Partitioning: which node an item and a ball meet on](design/partitioning.md)
- [Checking who answers, and connecting without DNS](design/peer-identity.md)
- [Byte budgets for reads between nodes](design/peer-read-budgets.md)
- [The cost of a round outside the join](design/performance.md)
- [Placement: what moves when nodes come and go](design/placement.md)
- [Progress under noisy hosts](design/progress-under-noise.md)
- [The Python client proves an outage before it reads without confirmation](design/python-reads-in-outages.md)
- [One policy decides on quarantines](design/quarantine-policy.md)
- [Readiness, and the state of the metadata members](design/readiness.md)
- [Moving partitions: a lost node, a joining node and a replan](design/recovery.md)
- [Redis Cluster clients](design/redis-cluster.md)
- [Comparisons of earlier releases](design/release-comparisons.md)
- [Removals: finding the lists that hold a removed item](design/removals.md)
- [Keep request tokens in sorted runs on the nodes' disks](design/request-tokens.md)
- [A round's writes overloaded single nodes](design/round-load.md)
- [Bounding the memory of a round's hits](design/round-memory.md)
- [What a snapshot costs beside the join](design/round-overhead.md)
- [Cold rows on disk](design/row-store.md)
- [Answering KNN.SEARCH](design/search.md)
- [Seeded bounds for changed users](design/seeded-bounds.md)
- [Loading shards beside the rounds](design/shard-loads.md)
- [Run the production node in a deterministic simulation](design/simulation.md)
- [Estimating a cluster's size](design/sizing.md)
- [Finding a node that is alive but slow](design/slow-nodes.md)
- [The history of snapshots](design/snapshot-history.md)
- [Directories that show the design](design/source-layout.md)
- [Sparse users: resident copies or a separate group](design/sparse-users.md)
- [Standby shards and standby owners](design/standbys.md)
- [Where the time of a steady snapshot goes](design/steady-join-time.md)
- [Searches split by subtree](design/subtree-search.md)
- [The clusters decide a switch](design/switch-state.md)
- [Importing tables](design/table-import.md)
- [Removed IDs: a broadcast against targeted messages](design/targeted-removals.md)
- [A tenth of the full size](design/tenth-size.md)
- [1,000 nodes: what grew faster than the work](design/thousand-nodes.md)
- [Where the time goes](design/time-breakdown.md)
- [Unread columns are judged by name, and files by their rows](design/unread-columns.md)
- [Check histories of real processes against brute force](design/verification.md)
- [Viral topic: hot items instead of omitted ranges](design/viral-topic.md)
- [Window edge: a reserve inside a fixed ball](design/window-edge.md)
- [When a window starts](design/window-start.md)
- [Recovering the metadata without one member](design/witnesses.md)
- [Workload generators](design/workloads.md)

## fixes/backup

- [A slow backup stopped all snapshots](fixes/backup/export-pin-fills-disks.md)
- [Exports failed or hung although their snapshot was pinned](fixes/backup/exports-fail-without-a-fault.md)
- [A backup failed after 11,000 snapshots](fixes/backup/long-export-loses-its-record.md)
- [An old backup command dropped all labels and filters](fixes/backup/old-tool-drops-filters.md)
- [Snapshots held part of a restore or of an initial load](fixes/backup/partial-load-is-published.md)
- [Tools expired the items of a replay](fixes/backup/replay-expired-by-tools.md)
- [A backup could not be restored after a large ADVANCE](fixes/backup/restore-after-large-advance.md)
- [A restore into few shards exceeded the memory limit](fixes/backup/restore-into-few-shards.md)
- [A restore lowered the cutoff time](fixes/backup/restore-lowered-cutoff-time.md)
- [Two faults in the restore of exclusions](fixes/backup/restore-of-exclusions.md)
- [`restore --allow-other-settings` refused a replay with small times](fixes/backup/restore-override-refused-replay.md)
- [Checks that had been weakened](fixes/backup/restored-checks.md)
- [A second restore took snapshot numbers backward](fixes/backup/restored-numbers.md)
- [A restore of a replay lost its items and reported success](fixes/backup/restored-replay-expired.md)
- [The retraining recipe changed the metric](fixes/backup/retraining-changes-the-metric.md)
- [The switch to a retrained model lost exclusions](fixes/backup/retraining-keeps-exclusions.md)
- [A suspended restore undid deletions](fixes/backup/suspended-run-undoes-deletions.md)
- [`verify` reported missing users on exact lists](fixes/backup/verify-short-sample.md)

## fixes/clients

- [The change feed stayed with the old cluster](fixes/clients/change-follower-missed-a-switch.md)
- [InvalidError after applied rows](fixes/clients/client-errors-after-applied-rows.md)
- [Clients fail over from every wait](fixes/clients/clients-fail-over-from-every-wait.md)
- [Cluster clients stay on a node that is cut off](fixes/clients/cluster-clients-stay-on-a-cut-off-node.md)
- [`CLUSTER NODES` lacked the answering node](fixes/clients/cluster-nodes-without-myself.md)
- [The example feed repeated pages](fixes/clients/feed-example-repeated-pages.md)
- [A command ignored --retry-timeout if the outage began before it started](fixes/clients/first-connection-not-retried.md)
- [A follower with an iterator of shards missed changes](fixes/clients/follow-changes-shard-iterator.md)
- [A forked child kept an abandoned request alive](fixes/clients/forked-child-holds-sockets.md)
- [The ioredis example resent a write after its token had expired](fixes/clients/ioredis-resends-after-token-expiry.md)
- [Lookups with `:min` stayed on a primary that was cut off](fixes/clients/min-lookups-on-a-cut-off-primary.md)
- [A missing expire time made an item permanent under a window](fixes/clients/missing-expire-time-under-a-window.md)
- [Nulls and masks in the Python client](fixes/clients/nulls-and-masks-in-the-python-client.md)
- [A pickled client applied one cluster's bound to the other](fixes/clients/pickled-bound-of-another-cluster.md)
- [A pickled client sent its password in plaintext](fixes/clients/pickled-client-keeps-tls.md)
- [The quick start could install a pyarrow that does not load](fixes/clients/pyarrow-needs-numpy-2.md)
- [Ordinary arguments raised the wrong errors](fixes/clients/python-client-argument-errors.md)
- [An ID from a pyarrow string column deleted other users](fixes/clients/python-client-byte-buffers.md)
- [The Python client took categorical times without a zone for UTC](fixes/clients/python-client-categorical-times.md)
- [The Python client after a fork or the main thread](fixes/clients/python-client-forks-and-threads.md)
- [A forked worker still hung](fixes/clients/python-client-inherited-locks.md)
- [Retries of the Python client leaked connections](fixes/clients/python-client-leaks-connections.md)
- [The Python client refused frames of nullable columns](fixes/clients/python-client-nullable-frames.md)
- [A token's retry from another process was refused](fixes/clients/python-client-set-order.md)
- [The Python client trusts only its authority](fixes/clients/python-client-trusts-only-its-authority.md)
- [The Python client reported an applied setting as not applied](fixes/clients/python-client-unanswered-settings.md)
- [The Python client returned removed items from a node that was cut off](fixes/clients/python-lookup-on-a-cut-off-node.md)
- [The Python client cleared a filter for a masked row, and accepted NumPy dates](fixes/clients/python-masked-filters-and-dates.md)
- [The Python client took a partition for an outage](fixes/clients/python-partition-counted-as-outage.md)
- [A pickled client could not be loaded without its standby](fixes/clients/python-pickle-needs-its-standby.md)
- [Three reads of the Python client failed after a switch](fixes/clients/python-reads-failed-after-a-switch.md)
- [A Python lookup was older than the status before it](fixes/clients/python-status-precedes-older-lookup.md)
- [A client that reconnects after BUSY was starved](fixes/clients/reconnecting-client-starved.md)
- [Renewing certificates restored a retired password](fixes/clients/renewal-restored-a-password.md)
- [Bulk writes fail over a slow uplink (open)](fixes/clients/slow-uplink.md)
- [A request that stalled inside a line never timed out](fixes/clients/stall-inside-a-line.md)
- [The stall timer closed a connection whose reply had just completed](fixes/clients/stall-timer-drops-completed-reply.md)
- [A pipeline below the documented size stalled](fixes/clients/stalled-pipelines.md)
- [A cluster that redirects reported the mode `standalone`](fixes/clients/standalone-mode.md)
- [Behind a load balancer, one paused node stalled the Python change feed](fixes/clients/timeout-keeps-other-connections.md)

## fixes/disk

- [A new node with a smaller disk made the cluster full](fixes/disk/added-smaller-disk.md)
- [A new coordinator drained a full cluster](fixes/disk/capacity-after-failover.md)
- [The records of KNN.CHANGES took the rounds' room](fixes/disk/change-records-fill-disks.md)
- [Deltas grow without snapshots](fixes/disk/deltas-without-snapshots.md)
- [A drain beside a quarantined small disk stopped inserts](fixes/disk/drain-beside-a-small-disk.md)
- [The estimated machines refused their rows](fixes/disk/estimated-disks.md)
- [One more exclusion per user stopped the snapshots](fixes/disk/exclusion-versions.md)
- [The round gate overrated or ignored free space with three failure domains](fixes/disk/free-space-with-failure-domains.md)
- [Full disks stopped all snapshots](fixes/disk/full-disks-stop-snapshots.md)
- [Garbage collection discarded a plan](fixes/disk/gc-discards-plans.md)
- [A growing cluster stopped at its one small disk](fixes/disk/growth-stops-at-a-small-disk.md)
- [One topic filled the disks of its group](fixes/disk/one-topic-fills-scratch-disks.md)
- [A rolling restart that raised the disk limit did not reach its last node](fixes/disk/raised-disk-limit.md)
- [The read of a removed copy was reported as corruption](fixes/disk/removed-copy-reported-as-corrupt.md)
- [Another program took each released part of the reserve](fixes/disk/reserve-taken-by-another-program.md)
- [The scratch file ignored the disk limit](fixes/disk/scratch-file-quota.md)
- [A node with a small disk exceeded its memory limit](fixes/disk/spills-on-a-small-disk.md)
- [An upgraded cluster waited for compactions, and its status gave wrong advice](fixes/disk/upgraded-cluster-awaits-compactions.md)

## fixes/erasure

- [Index images revealed the vectors of deleted users](fixes/erasure/deleted-vectors-in-a-fit.md)
- [An erasure during a backup filled the disks with small files](fixes/erasure/erasure-during-an-export.md)
- [The erasure of one user filled all disks](fixes/erasure/erasure-fills-disks.md)
- [Deleted users outlived the erase timeout](fixes/erasure/erasure-outside-the-placement.md)
- [An erasure pass took longer than the erase timeout](fixes/erasure/erasure-slower-than-its-timeout.md)
- [Short terms and an export's cache kept deleted users](fixes/erasure/short-terms-and-export-caches.md)
- [Repeated crashes of the coordinator stopped the erasure](fixes/erasure/short-terms-stop-erasure.md)
- [The upgrade wrote user IDs into etcd](fixes/erasure/user-ids-in-the-metadata.md)

## fixes/health

- [No alert fired once all scrape targets were gone](fixes/health/alert-without-targets.md)
- [The coordinator's clock alone expired items early](fixes/health/coordinator-clock-lead.md)
- [An equal shortage of CPU time evicts healthy nodes](fixes/health/equal-cpu-shortage.md)
- [The health check passed without a status](fixes/health/health-check-without-a-status.md)
- [Heavy packet loss passed the loss test](fixes/health/inconclusive-loss-tests.md)
- [Two kept nodes waited for each other](fixes/health/kept-nodes-wait-for-each-other.md)
- [Three faults in starting a local cluster](fixes/health/local-cluster-restarts.md)
- [Lowering the failure timeout evicted a healthy node](fixes/health/lowered-failure-timeout.md)
- [The history checker blamed retention for a load that had timed out](fixes/health/missing-record-taken-for-gone.md)
- [A one-way partition quarantined the larger side, node by node](fixes/health/one-way-partition.md)
- [Faulty nodes that pass the tests by chance](fixes/health/packet-loss.md)
- [A second quarantine evicted the only memory copy of a shard](fixes/health/quarantine-of-the-only-copy.md)
- [Rolling updates did not wait for lost copies](fixes/health/readiness-before-repair.md)
- [The snapshot age stood still without a majority](fixes/health/snapshot-age-without-majority.md)
- [A sort by the heartbeats' delay crashed the coordinator](fixes/health/sort-by-a-changing-key.md)
- [Clocks that were wrong one at a time expired all items](fixes/health/stale-clock-readings.md)
- [Tests passed although a node had crashed](fixes/health/unnoticed-crashes.md)
- [Long work never ended on unreliable hosts](fixes/health/work-stalls-under-noisy-hosts.md)

## fixes/import

- [Expire times written as YYYYMMDDHHMMSS never expired](fixes/import/calendar-numbers-as-expire-times.md)
- [Durations within prose counted as fields](fixes/import/durations-within-prose.md)
- [Durations within text were dropped, and Dask's CSV files were refused](fixes/import/durations-within-text.md)
- [One expired row in the first import stops all expiry (open)](fixes/import/expired-row-stops-expiry.md)
- [Flattened filters were dropped with a warning](fixes/import/flattened-filters.md)
- [A backup copy overrode the edited file](fixes/import/import-backup-copies.md)
- [The Parquet sample miscounted the share of future times](fixes/import/import-biased-sample.md)
- [An older file of a directory won](fixes/import/import-directory-order.md)
- [CSV rows were dropped or invented](fixes/import/import-dropped-csv-rows.md)
- [Imports that dropped expire times](fixes/import/import-dropped-expire-times.md)
- [Expire times under any name, or in XML and YAML, were dropped](fixes/import/import-future-times.md)
- [Part files that start with an underscore or a period](fixes/import/import-hidden-names.md)
- [`--ignore-column` needed the exact case](fixes/import/import-ignored-column-case.md)
- [One unread Parquet column exceeded the import's memory bound](fixes/import/import-large-dictionaries.md)
- [A late resume undid a removal](fixes/import/import-late-resume.md)
- [A linked partition lost its expire times](fixes/import/import-linked-partition.md)
- [Imports that lost, revived or resent rows](fixes/import/import-loses-no-rows.md)
- [ID files were paired with the wrong vectors](fixes/import/import-mispaired-id-files.md)
- [Further spellings of unread expire times were dropped](fixes/import/import-missed-time-spellings.md)
- [Expire times in other encodings of a map were dropped](fixes/import/import-nested-expire-times.md)
- [Expire times in partition values were dropped](fixes/import/import-partition-values.md)
- [A progress file in the imported directory blocked the resume](fixes/import/import-progress-file-as-input.md)
- [The search for expire times refused ordinary tables](fixes/import/import-refused-unread-columns.md)
- [Valid input was refused](fixes/import/import-refused-valid-input.md)
- [Imports that exceeded their memory or request size, or crashed](fixes/import/import-resource-bounds.md)
- [A resumed import reused a token for other rows](fixes/import/import-reused-token.md)
- [Row numbers became IDs](fixes/import/import-row-numbers-as-ids.md)
- [Samples of nested Parquet columns hid expire times, and refused creation times](fixes/import/import-sampled-entries.md)
- [Further names let an older file win](fixes/import/import-stale-file-names.md)
- [Future times under a name with another unit were dropped](fixes/import/import-times-in-another-unit.md)
- [Rows of unfinished jobs were imported](fixes/import/import-unfinished-jobs.md)
- [Unread Parquet columns exceeded the import's memory bound](fixes/import/import-unread-columns.md)
- [Two inputs whose meaning no program can decide](fixes/import/inherently-ambiguous-input.md)
- [Labels from PostgreSQL's text format kept its escapes](fixes/import/labels-in-postgresql-text.md)
- [Columns of times without a zone](fixes/import/time-columns-without-a-zone.md)

## fixes/kafka

- [A compacted tombstone leaves a recreated user's filter (open)](fixes/kafka/compacted-tombstones.md)
- [The consumer exited while a partition had no leader](fixes/kafka/exit-without-a-leader.md)
- [The Kafka example stopped without its bootstrap broker](fixes/kafka/kafka-bootstrap-broker.md)
- [The Kafka example dropped expire times that import recognizes](fixes/kafka/kafka-end-times-and-text.md)
- [The Kafka example kept invalid messages of deleted users](fixes/kafka/kafka-erased-message-returns.md)
- [Erased messages stayed in the SQLite file](fixes/kafka/kafka-erased-rows-stay-in-pages.md)
- [The Kafka example kept a deleted user's invalid messages](fixes/kafka/kafka-erases-invalid-messages.md)
- [Expire times in Kafka messages](fixes/kafka/kafka-expire-times.md)
- [The identity of a Kafka log, and its gaps](fixes/kafka/kafka-log-identity.md)
- [The Kafka example skipped items with two hashtags](fixes/kafka/kafka-map-entries.md)
- [A time for "never" hid the end times of its list](fixes/kafka/kafka-never-hid-end-times.md)
- [The start of a recreated topic was skipped](fixes/kafka/kafka-recreated-empty-topic.md)
- [A seek made the Kafka example skip messages](fixes/kafka/kafka-seek-discarded-messages.md)
- [The Kafka example stalled behind a slow broker](fixes/kafka/kafka-slow-broker.md)
- [The Kafka example could not start if the brokers took over 10 s per reply](fixes/kafka/kafka-start-with-slow-broker.md)
- [The Kafka example dropped a tombstone before an insert](fixes/kafka/kafka-tombstone-before-insert.md)
- [The Kafka example misjudged values with a type key](fixes/kafka/kafka-typed-values.md)
- [The Kafka example exited in `get_watermark_offsets`](fixes/kafka/kafka-watermarks-during-an-outage.md)
- [The window of a replayed item, and idle fetches](fixes/kafka/kafka-window-and-idle-fetches.md)
- [A trailing transaction marker was not passed without a checkpoint](fixes/kafka/marker-without-a-checkpoint.md)
- [A null filter kept the earlier one](fixes/kafka/null-filter-was-ignored.md)
- [Retention that emptied a partition went unnoticed](fixes/kafka/retention-of-an-emptied-partition.md)
- [A tombstone left the invalid messages of other partitions](fixes/kafka/tombstone-of-another-source.md)
- [Unread fields were dropped without a word](fixes/kafka/unread-fields-were-not-reported.md)

## fixes/leads

- [Leads on crashes and limits](fixes/leads/leads-crashes-and-limits.md)
- [Leads on hangs, the network and unexplained delays](fixes/leads/leads-hangs-and-network.md)
- [Leads about inputs, and caveats of the clients and tools](fixes/leads/leads-inputs-and-caveats.md)
- [Leads on lost copies and on the capacity](fixes/leads/leads-loss-and-capacity.md)
- [Leads on the memory of threads, joins and searches](fixes/leads/leads-memory.md)
- [Suspected faults of the metadata and of moved lists](fixes/leads/leads-metadata-and-lists.md)
- [Leads on sockets, and clusters under the sanitizers](fixes/leads/leads-sockets-and-sanitizers.md)
- [Leads that nobody has followed](fixes/leads/leads-untried.md)
- [Memory faults that remain open](fixes/leads/open-memory-faults.md)

## fixes/lookups

- [`cluster up` returned before a fenced cluster was ready](fixes/lookups/fenced-cluster-start.md)
- [A first lookup after an old record](fixes/lookups/first-lookup-after-an-old-record.md)
- [A hung disk fails forwarded lookups of resident lists](fixes/lookups/hung-disk-blocks-resident-lookups.md)
- [Lookups on a node with a hung disk grew its memory without a bound](fixes/lookups/hung-disk-lookup-backlog.md)
- [Two failovers forgot a read lease](fixes/lookups/inherited-read-leases.md)
- [Lookups never returned to the read lease](fixes/lookups/lease-convoy.md)
- [A backup lost its lease during a failover](fixes/lookups/lease-expired-during-failover.md)
- [`snapknn lookup` exceeded the limits of one request](fixes/lookups/lookup-command-reply-limit.md)
- [Lookups held more than their replies](fixes/lookups/lookup-memory.md)
- [Lookups of one shard through many nodes exceed the memory limit](fixes/lookups/lookups-of-one-shard.md)
- [One slow link took the other nodes above their memory limit](fixes/lookups/lookups-over-a-slow-link.md)
- [Lookups starve the rounds and the heartbeats](fixes/lookups/lookups-starve-rounds.md)
- [A resumed node answered its lookup backlog above the memory limit](fixes/lookups/resumed-node-lookup-backlog.md)
- [Searches wait for a faulty node](fixes/lookups/search-beside-a-faulty-node.md)
- [Searches for users with many exclusions exceeded the memory limit](fixes/lookups/search-exclusion-memory.md)
- [Searches exceeded the memory limit](fixes/lookups/search-memory.md)
- [Searches in parts started again at each snapshot](fixes/lookups/search-parts-restart.md)
- [`MINSNAPSHOT` returned an older snapshot than the status before it](fixes/lookups/status-before-minsnapshot.md)
- [Lists that release 0.7.0 computed wrongly survived the upgrade](fixes/lookups/wrong-lists-after-an-upgrade.md)

## fixes/memory

- [The users of one topic exceeded the memory limit of a group](fixes/memory/balls-of-one-group.md)
- [Connections were not counted](fixes/memory/connection-memory.md)
- [The coordinator's own state exceeded its limit](fixes/memory/coordinator-state-memory.md)
- [Copies of exclusions exceeded the memory limit](fixes/memory/copies-of-exclusions.md)
- [A drained node exited as if it were joining](fixes/memory/drained-node-with-little-memory.md)
- [The join of users with large filters exceeded the memory limit](fixes/memory/filters-of-balls.md)
- [A fast load counted twice in the memory gauge](fixes/memory/gauge-after-a-fast-load.md)
- [A small node gets all hot items (partly open)](fixes/memory/hot-items-on-a-small-node.md)
- [Many threads, or one large index, exceeded the memory limit](fixes/memory/index-and-thread-memory.md)
- [A burst of one topic exceeded the memory limit of its group](fixes/memory/items-of-one-group.md)
- [Parsing text took several times its size](fixes/memory/json-parser-memory.md)
- [Very large sets of exclusions exceed the memory limit](fixes/memory/large-exclusion-sets.md)
- [A late memory check let a node exceed its limit](fixes/memory/late-memory-check.md)
- [A small member gets no shards after the data has shrunk](fixes/memory/member-keeps-lacking-memory.md)
- [Many shards per node exceeded the memory limit](fixes/memory/memory-of-many-shards.md)
- [The planner chose one region on 1,000 small nodes](fixes/memory/one-region-on-1000-nodes.md)
- [One filled disk stopped all inserts](fixes/memory/one-undersized-node-stops-inserts.md)
- [The health check passed while one node held all shards](fixes/memory/only-one-node-holds-shards.md)
- [The coordinator's memory grew with shards times regions](fixes/memory/partitions-on-the-coordinator.md)
- [Rewritten items took a node above its memory limit](fixes/memory/pinned-spilled-messages.md)
- [Raising the memory limits can fill the disk capacity for a while](fixes/memory/raised-memory-limit.md)
- [A recency component made ordinary items hot](fixes/memory/recency-made-items-hot.md)
- [A growing topic stopped all inserts](fixes/memory/replan-for-uneven-memory.md)
- [A restart of one of two small members stops inserts](fixes/memory/restart-of-a-small-member.md)
- [The same rows no longer fit after a node had returned, or during an image merge](fixes/memory/returned-node-and-image-merge.md)
- [Exclusions that ended exceeded the memory limit](fixes/memory/score-request-memory.md)
- [An added node was too small for its share](fixes/memory/small-node-joins.md)
- [A loss ended the sparing of the coordinator, and stopped all inserts](fixes/memory/spared-coordinator-after-a-loss.md)
- [A transient peak cost the coordinator's share for 10 minutes](fixes/memory/spared-for-a-transient-peak.md)
- [A cluster without items was full](fixes/memory/unbounded-balls-fill-memory.md)
- [The required memory was too low after a large text request](fixes/memory/underreported-required-memory.md)
- [A loaded shard kept every version between two snapshots](fixes/memory/undo-records-of-a-load.md)
- [Cancelling the drain of a small member gave it a full share](fixes/memory/undrained-small-member.md)
- [A node with a lower memory limit exceeded it](fixes/memory/unequal-memory-limits.md)
- [Rows that could not be spilled exceeded the memory limit](fixes/memory/unspilled-rows.md)
- [Waiting clients took the coordinator far above its memory limit](fixes/memory/waits-on-the-coordinator.md)

## fixes/metadata

- [A majority of intact members did not recover](fixes/metadata/blocked-majority-recovery.md)
- [A healthy member did not rejoin](fixes/metadata/blocked-rejoin.md)
- [Nodes did not know of added metadata members](fixes/metadata/changed-members.md)
- [One corrupt database reached every member](fixes/metadata/corrupt-database-spread.md)
- [A damaged revision file hid a rollback](fixes/metadata/damaged-revision-file.md)
- [A diverged member committed alone](fixes/metadata/diverged-member.md)
- [Elections of large clusters](fixes/metadata/elections-of-large-clusters.md)
- [One stale address decided a new node's cluster](fixes/metadata/first-contact-decided-the-cluster.md)
- [Empty members copied another cluster's directory](fixes/metadata/foreign-directory-seeds-members.md)
- [Another cluster's nodes counted as witnesses](fixes/metadata/foreign-witnesses.md)
- [A hung etcd and an extra voter stopped a healthy majority](fixes/metadata/hung-promoted-member.md)
- [A killed learner was taken for a copy of the cluster](fixes/metadata/killed-learner.md)
- [A Raft log above 2 GiB was replaced with an empty one](fixes/metadata/large-raft-log.md)
- [Delayed removals of learners removed voters](fixes/metadata/late-learner-removal.md)
- [The leadership can move to a member with a slow disk (open)](fixes/metadata/leader-with-a-slow-disk.md)
- [An upgraded learner blocked the recovery of earlier members](fixes/metadata/learner-among-earlier-members.md)
- [A certificate for another host hid lost redundancy](fixes/metadata/metadata-certificate-for-another-host.md)
- [A member with a new address and two new members waited forever](fixes/metadata/new-address-with-new-members.md)
- [The newest directory was lost to rolled-back members](fixes/metadata/newest-member-directory.md)
- [One upgraded node stopped all others](fixes/metadata/partial-upgrade.md)
- [A repeated recovery left one voter](fixes/metadata/repeated-recovery-loses-voters.md)
- [A restart of all processes waits for a lost member](fixes/metadata/restart-without-a-member.md)
- [A metadata leader with a slow link stopped the cluster](fixes/metadata/slow-metadata-leader.md)
- [A slow rejoin stopped the healthy members](fixes/metadata/slow-rejoin-stops-healthy-members.md)
- [A space alarm made an intact replica look corrupt](fixes/metadata/space-alarm-looks-corrupt.md)
- [An earlier version of a metadata value passed the checksums](fixes/metadata/stale-metadata-value.md)
- [The query of an abandoned recovery stopped the writes](fixes/metadata/stale-witness-query.md)
- [The newest metadata stayed refused after a rollback](fixes/metadata/term-on-rolled-back-metadata.md)
- [A recovery stalled if the nodes could not reach the first member](fixes/metadata/witnesses-reach-only-other-members.md)

## fixes/placement

- [Two small added failure domains stopped snapshots](fixes/placement/added-domains-stop-snapshots.md)
- [A write got `BUSY` between two handovers](fixes/placement/busy-between-two-handovers.md)
- [All copies in one failure domain](fixes/placement/copies-in-one-failure-domain.md)
- [Drains lowered the copy count](fixes/placement/drain-lowers-copy-count.md)
- [A drain removed the majority, or was dropped](fixes/placement/drain-removes-majority.md)
- [A drain delays one snapshot by a read lease](fixes/placement/drain-waits-for-a-read-lease.md)
- [A drained node stayed the coordinator](fixes/placement/drained-coordinator.md)
- [A drained node rejoined at a restart](fixes/placement/drained-node-rejoins.md)
- [One node took all partitions of a lost one](fixes/placement/groups-within-one-rack.md)
- [A new coordinator let stopping nodes leave with the last copies of segments](fixes/placement/handover-with-a-new-coordinator.md)
- [A replaced coordinator deleted a counted copy](fixes/placement/late-removal-of-a-copy.md)
- [The loss of a failure domain stopped inserts](fixes/placement/lost-domain-stops-inserts.md)
- [A new address renamed a node and stopped its cluster](fixes/placement/new-address-renamed-node.md)
- [A paused node delayed all repairs](fixes/placement/paused-node-delays-repair.md)
- [A node that was unreachable while the cluster waited kept it from ever starting](fixes/placement/quarantine-before-the-first-placement.md)
- [A quarantined node failed lookups](fixes/placement/quarantined-node-placement.md)
- [A resumed move of partitions skipped rows](fixes/placement/resumed-partition-move.md)
- [Stopping nodes skipped their handover during an election](fixes/placement/sampled-majority-ends-handover.md)
- [A host's second address was never tried](fixes/placement/second-address.md)
- [The first node of a second failure domain got every shard](fixes/placement/shards-of-a-second-domain.md)
- [Small failure domains filled before the cluster was full](fixes/placement/small-domains-fill-first.md)
- [A stalled drain could not be cancelled](fixes/placement/stalled-drain.md)
- [Surplus copies kept a cluster full](fixes/placement/surplus-copies.md)
- [Writes whose copies were on drained nodes](fixes/placement/writes-on-drained-nodes.md)

## fixes/requests

- [Closed connections kept waiting for a snapshot](fixes/requests/closed-connections-kept-waiting.md)
- [A paused node ran requests whose retries were acknowledged](fixes/requests/delayed-requests.md)
- [Idle connections took all file descriptors](fixes/requests/descriptor-exhaustion.md)
- [A PROXY header shifted every reply by one](fixes/requests/foreign-handshake-shifts-replies.md)
- [Three faults at the start of a connection](fixes/requests/handshake-faults.md)
- [`KNN.ITEM` showed a part of a request](fixes/requests/inspection-of-a-split-request.md)
- [An intermediate authority was no trust anchor](fixes/requests/intermediate-authority.md)
- [Large requests starved each other](fixes/requests/large-request-starvation.md)
- [The retry of a pipeline undid its removals](fixes/requests/pipeline-retry-undoes-removals.md)
- [A refused write with INITIALLOAD stopped the snapshots](fixes/requests/refused-load-pauses-snapshots.md)
- [A stock client's resend undid a takedown](fixes/requests/resend-after-tcp-timeout.md)
- [A search for a user with many exclusions crashed the node](fixes/requests/search-limit-wrapped.md)
- [Shrinking a receive buffer drops packets](fixes/requests/shrunk-receive-buffer.md)
- [An HTTP reply was truncated despite progress](fixes/requests/slow-http-reader.md)
- [`KNN.ITEM` and `KNN.USER` answered from an old shard](fixes/requests/stale-inspection.md)
- [A suspended writer undid a takedown](fixes/requests/suspended-writer.md)
- [`verify` passed on a cluster without lists](fixes/requests/verify-before-the-initial-join.md)
- [Waiting uploads were reset, or never entered the queue](fixes/requests/waiting-uploads.md)
- [Writes between lookups committed one at a time](fixes/requests/writes-between-lookups.md)

## fixes/switch

- [A switch undid exclusions that preceded the first offset](fixes/switch/changes-before-the-first-offset.md)
- [A Redis Cluster client's writes reached the other cluster](fixes/switch/cluster-client-writes.md)
- [New clients failed once a destination was lost](fixes/switch/fixed-destinations.md)
- [An interrupted switch left both clusters on, or both off](fixes/switch/interrupted-switch.md)
- [The Kafka consumer's hashes blocked a switch](fixes/switch/kafka-fingerprints.md)
- [A tool that had lost the target kept the source off](fixes/switch/lost-target-endpoint.md)
- [A search for the new model was refused instead of redirected](fixes/switch/search-before-the-fence.md)
- [The recipe for a second region made snapshot numbers alternate](fixes/switch/second-region.md)
- [A switch of release 0.7 kept its faults after the upgrade](fixes/switch/switch-of-release-0-7.md)
- [A switch ignored a third cluster](fixes/switch/third-cluster.md)
- [The read-only port took another node's port](fixes/switch/unneeded-read-only-port.md)
- [A switch undid a takedown without `SOURCE`](fixes/switch/unsourced-writes.md)
