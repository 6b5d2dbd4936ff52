# Cluster 6 and 7: a rollback without a witness goes unnoticed

Known from the design of [disk fencing](../decisions/disk-fencing.md). Open, because the nodes cannot detect it. Take copies of a majority's data directories at time T, and start
those nodes on them an hour later, while no other member is reachable:

1. Power failed at T. The nodes must resume, since any majority must publish.
2. The cluster ran on, and the copies were put back. The nodes must not resume, since they would revise published windows.

Files, clocks and peer messages are equal in both. Inode numbers and change times do not differ after a rollback of a volume snapshot, and do differ after a legitimate move of a directory.

A sender that ran throughout knows of a later attempt. It is no reliable witness, because it may have restarted too, and any holder of `write` credentials could then stop the cluster for good.

Expected failure: `HistoryIdTest.detectsRollbackOfAllDisks`.
