# New clients failed once a destination was lost

**Found by** an independent model tester of the clients. After a switch, a new node-redis client of the old cluster never finished connecting while one node of the new cluster was down.

**Cause.** The destinations of the redirection were fixed at the time of the switch.

**Fix.** The source's coordinator asks the target for its live nodes every 2 s, and stores them if their epoch is newer.

**Test.** `test_the_destinations_follow_the_live_nodes_of_the_target`.

**Cost.** One connection to the target every 2 s, and the target's authority in the source's head. The destinations lag by up to 2 s, and stay fixed if the source cannot reach the target.
