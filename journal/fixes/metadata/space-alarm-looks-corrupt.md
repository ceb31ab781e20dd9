# A space alarm made an intact replica look corrupt

## Problem

`test_nodes_lose_nothing_when_etcd_reaches_its_quota` failed once on a loaded machine: a restarted member discarded its replica, because "the database has applied entry 168, but lacks the head of entry 154".

The check before etcd starts assumed that every applied transaction that expects a head replaces that head. During a `NOSPACE` alarm, etcd applies the entry by refusing it. A member that stopped
before the next successful transaction reached its database therefore failed the check. With one member, or all members at once, the metadata store would not have started again.

## Decision

A transaction is evidence only if no alarm can have been active. An alarm that was active is still in the database's bucket `alarm`, or a later entry deactivates it. The log has all later entries, so both cases are decidable.

| Option | Why not |
|---|---|
| Replay the alarms from the start of the log | The log may start after the activation |
| Drop the check | It is the only one that finds a database that has lost its newest head before etcd answers |

A deactivation counts at any index, also beyond the applied one. A review suspected that etcd can commit the deletion of an alarm without the applied index. A test of that order passed even without this rule, which stays because a false verdict costs far more than the lost evidence.

The cost: during an alarm, and for the entries before its end, a lost head is found only by the comparison with the other members. The new test refuses a transaction under an alarm and restarts a single member. It fails without the fix, with the alarm active or cleared.
