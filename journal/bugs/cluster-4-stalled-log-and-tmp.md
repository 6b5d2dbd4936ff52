# cluster-4: a relay stopped with a stalled disk that held `/tmp` or its log

**Found by** an independent model testing the cluster core.

**How it showed.** The file system of one of two relays was frozen for 30 s. If it also held `/tmp`, or the file to which the relay's output was
redirected, the relay read no datagram for that time, and 12,480 records never counted.

**Cause.** The JVM writes its performance counters to a memory-mapped file in `/tmp`, and such a write blocks at a safepoint. The intake thread also
logged the failed write synchronously, under the spool's lock.

**Fix.** `jvm.options` has `-XX:+PerfDisableSharedMem`. `relay` and `node` write standard error through `NonBlockingOutput`, which waits 200 ms for a
write and then queues. It waits at all because the line that precedes a halt must not be lost.

**Cost.** `jps` and `jstat` do not see the processes, and `jcmd` needs the process id. A stall loses all but the latest 4,096 log lines.

**Test.** `NonBlockingOutputTest`. Freezing a file system needs privileges that the tests lack.
