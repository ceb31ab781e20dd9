# A member with a new address and two new members waited forever

An independent tester of the operator's procedures followed the manual from the package's single machine to three. All members waited, and their first advice was to empty the only directory with data.

`FindForeignHistory` refused a directory that another address had written before it looked at the nodes' confirmation, which is the better evidence.

The address now counts only if the directory names no cluster of nodes. Both messages say first how to keep the data, and that the directory may be the only copy.
The test is `RecoveryRulesTest.NodeConfirmsTheOnlyDirectoryOfAMemberWithANewAddress`. No cost is known: a node of the directory's cluster must still list the member.
