# input-3: the Kafka connector discarded its saved templates at a restart

**Found by** an independent model testing the Kafka connector with a real broker.

**How it showed.** With a second inlet 30 s ahead, a restart in a backlog lost 150 to 1,270 of about 18,000 records. After a reset of the offsets by 20 s, about 2,000 new records were lost. Each loss lasted until the next template refresh.

**Cause.** The stored offsets could be earlier than the stored templates and stream positions. The decoder took a message from over 10 s before its saved position for a restart of the switch, and discarded the switch's templates.

**Fix.** Saved templates get no datagram from over 5 s before they were saved. A connector that continues does not decode such datagrams, since their windows have a final status, and counts them as `late`. After a reset it decodes them as before, and keeps the saved templates until it reaches their time again, also across a further restart.

**Test.** `ResumedAdmissionTest`.

**Cost.** The stored state has a further field at its end, which earlier releases ignore. It holds a second copy of the templates during a repeated read.
