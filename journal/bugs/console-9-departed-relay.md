# console-9: a relay that had exited counted as connected

**Found by** an independent model using the console as a new user.

**How it showed.** Two minutes after the only relay had ended, Health said "Connected senders: 1", and no gap named the relay.

**Cause.** The last sender stays registered, so that its backlog is not late when it returns. Health and monitoring took registration for a connection.

**Fix.** Health shows the senders that windows wait for and the node's connections separately. While nothing is published, a node without a sender's connection reports the gap `senders`. A node that alone is cut off from the relays then reports it too.

**Test.** `SenderMonitoringTest.reportsNoSenderAfterTheLastHasDisconnected`, and in a browser `SenderMonitoringTest.consoleCountsNoConnectionAfterTheLastSenderHasDisconnected`.
