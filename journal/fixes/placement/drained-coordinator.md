# A drained node stayed the coordinator

**Finder.** A model tester of the operator's tools.

**Symptom.** After a drain of the coordinator, the node kept the role for as long as it ran. A rolling restart of the members lowered `--erase-timeout` to 10 s,
but the drained node's 24 h applied, and a deleted vector stayed on disk. Discarding the machine failed 26 to 36 default lookups.

**Cause.** Only a quarantine or a shutdown started a handover, and elections treated a drained node like a member.

**Fix.**

- `Election::HandOverWhenDrained` hands over once the node's own term accepts a heartbeat that shows it as drained. That needs a majority of the members,
  and also covers a restarted process, which wins before it knows that it is drained.
- A node that knows that it is drained runs for election one failure timeout later than the members.
- `snapknn drain` waits until another node coordinates. Until then the status has a problem.

**Rejected by argument.**

| Option | Fault |
|---|---|
| A drained node never runs | The cluster stops if only that node reaches the metadata store |
| It hands over at once in every term | In the same case, no term lasts. So after a handover that no member took, a process serves 20 failure timeouts per term |
| Its delay always applies | Members whose terms keep failing would restart the delay for ever. So it ends 3 failure timeouts after the last accepted heartbeat |

**Tests.** Four new cases in `tests/scenarios/retired_coordinator_test.cc` and `test_drain_of_the_coordinator_returns_after_the_handover` failed without the fix. The two older
cases of that file now cut the members from the metadata store during the drain, so that they still test a drained coordinator. The finder's script
now shows no file with the vector and no failed lookup.

The first version also waited after a successful handover. A model tester of it saw a drained node coordinate for 57 s after a restart of the members.
`HandsOverAgainAfterARestartOfTheMembers` failed on that version.

The same tester drained a second node during the handover, which left no coordinator for up to 2 s. `HandOverTerm` waited only for the read leases that it saw at its start, and `ResignTerm` waited
for the later one without serving calls. The first wait now covers both. `SecondDrainDuringTheHandoverFailsNoLookup` failed before that.

**Cost.** A drain of the coordinator includes a handover, which abandons the open round. While no member can take over, each retry leaves the role vacant for about
one failure timeout in 21, and `snapknn drain` keeps waiting.

**Open.** A drained process of release 0.4.0 lacks this code. The finder once saw one keep an upgraded cluster down, so it must be stopped with the other nodes.
