# Preparing the full size

## The question for separate machines

Do the load, the join, the storms and a lost machine hold at the target's ratio of data to cores, on real disks and links, with the disk admission of 0.6.0? One machine cannot say: the tenth size needs 160 GB of memory and
600 GB of disk, and the earlier cascade of quarantines came from tunnels and hosts of unequal speed. 42 nodes are the fewest that hold it and may lose one.
