# history-6: a relay that pauses refuses punctual datagrams

**Found by** an independent model recording client histories. It explains an earlier observation of about 1,200 late records after a failover, by its symptom.

**How it showed.** A relay was stopped for 7 s. Its sockets dropped nothing and the cluster waited for it, yet it refused 3 s of records as late, in 6 of 6 pauses. A paused leader with an embedded relay did the same. a712c322 has it too.

**Cause.** A datagram was dated by its read, so the relay's own delay counted as the exporter's lateness. The first read also moved the watermark past the datagrams in the other sockets.

**Fix.** A datagram arrived at some time since the sockets were last empty. While that is over 0.5 s ago, lateness and the watermark follow that time. The kernel's timestamps would be exact, but would not order the sockets.

**Cost.** While the sockets are never empty, the watermark lags by up to 6 s more, including the wait in the receive queue. That bound keeps an overloaded relay within the cluster's 12 s, so a punctual datagram can wait 9 s. The cluster stops waiting for a silent relay after 10 s.
sFlow has no time of day, and still counts in the window in which it is read.

**Tests.** `IntakeTest.countsTheDatagramsThatWaitedThroughItsPause` failed without the fix for 5, 7 and 9 s. On real processes, all records counted in 6 pauses of 7 s, 3 of 9 s, and 4 pauses of a leader. A pause of 15 s lost 5 s of records, in incomplete windows.
