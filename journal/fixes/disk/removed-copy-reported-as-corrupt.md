# The read of a removed copy was reported as corruption

An independent model tester saw warnings about unreadable segments after each repair. A running load still named surplus copies that the coordinator had removed. It read another copy, but the former holder logged a warning and counted a corrupt segment.

A store that has given its inventory knows its files, so a failed read of any other segment now reports nothing. A file that the disk has lost is still known, and still counts.
The test is `RemovalFenceTest.AReadOfARemovedCopyReportsNoCorruption`. The fix has no cost.

The removal of a surplus copy counts only holders with a current inventory. An inventory verifies no contents, however, so a copy whose corruption no read has found yet can count. That is unchanged.
