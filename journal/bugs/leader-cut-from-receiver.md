# No alarm was delivered if only the leader could not reach a receiver

Found by an independent model testing alarm delivery. Two of three analyzers reached the webhook, and nothing arrived in 150 s.

**Cause.** Only the leader delivered.

**Fix.** A node that gets no response for 7 s logs a `Delegation` to the next live member, in another zone if possible. It ends after 60 s of log time, or when that member fails.
Passing on the leadership was rejected: a receiver that is down would cause endless elections, and two receivers may need different nodes.

**Cost.** One log entry every 7 s or so while a receiver with pending events is down. During a cut, the first event after each delegation's end is up to 10 s later.
As at a change of the leader, a request in transit can be repeated.

**Test.** `FeedDeliveryTest.anotherNodeDeliversIfTheLeaderGetsNoResponse`.
