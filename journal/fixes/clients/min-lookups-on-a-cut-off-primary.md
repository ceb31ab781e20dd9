# Lookups with `:min` stayed on a primary that was cut off

**Found by** an independent model tester of the clients. node-redis kept getting `TRYAGAIN`, which refreshes no slots.

**Cause.** Only default lookups were redirected to the backup.

**Fix.** So is a lookup whose `:min` the node cannot meet. One that it can meet is still answered, so an outage of the metadata causes no redirects. A backup that is cut off still answers `TRYAGAIN`, since a redirect back would loop when all nodes are cut off.

**Test.** `test_a_primary_that_is_cut_off_names_its_backups`.
