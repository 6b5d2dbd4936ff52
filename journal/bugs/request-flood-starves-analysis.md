# Many cheap requests starved the analysis

**Found by** a model that called every endpoint in a loop on the full-size inventory.

**Symptom.** One analyzer had three cores, a heap of 4 GiB and 100,000 records/s. Four clients repeated each of 34 reads with a pause of 50 ms, and one client repeated each of ten writes,
among them maintenance, the whole topology and the verification of a window. The analyzer published one window in 58 s. In an earlier run, with a new connection for each request, it published three in
over two minutes, and never reached the fault.

**Cause.** The limits bounded the requests in progress and the scans of the topology, but not the rate of cheap requests. These run on 16 threads, so they took most of the processor from the
analysis. A window then needed longer than the 20 s after which a waiting maintenance restarts it.

**Fix.** While the node has a backlog, `RequestPacer` starts at most 20 API requests a second for each core, and 20 scrapes. The others wait in order, or get 503 if that would take over 5 s.
Routes and probes are exempt.

**Measured** in one run of the same load, on a busy machine. A loss on a rack's uplink that hurt 65 flows was named after about 65 s, and the node kept running. It still published more slowly than real time
for most of the run, with a nearly full heap. The run did not cover members, backups or bodies of the largest allowed size.

**Cost.** During a backlog, a client that sends one request after another gets at most that rate.

**Test.** `RequestPacerTest`.
