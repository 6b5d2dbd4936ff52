# Admission in capture time

## Problem

`analyze`, `replay` and `relay` must count the same messages, and a sender must be able to promise
that nothing earlier than its watermark will follow. A rule that reads a wall clock, or that follows
export times, gives neither: one exporter with a wrong clock would move every window. These are
design arguments; nothing here was decided by measurement except where figures are given.

## Decisions

**The watermark is a function of the latest capture time only.** We considered a separate template
timeout, longer than the lateness. Waiting data holds the watermark back, so one switch without
templates would then delay every window. Data instead waits exactly until the watermark would pass
it, and is then forwarded with its undecoded size, so that coverage sees the loss. Saved templates
cover the long wait after a restart.

**Capture times can go backwards**, across capture queues and rotated files. Lateness is judged by a
datagram's own time, and the watermark lags by a further 100 ms. A datagram that is on time by its
own stamp and still behind the watermark is refused with that cause. A reordering buffer would cost
the same delay and a copy of every datagram.

**Messages without records** are forwarded for their sequence numbers. In a finite dataset those
before the first or after the last record's window belong to no window that will be published, so
`replay` would wait for their acknowledgement for ever. The feed holds them until a record extends
the range over them, and otherwise refuses them, in one place for `analyze` and `replay`.

**A message changes templates atomically.** Applying a template as soon as it is parsed is simpler,
but a datagram that turns out to be malformed would then change how later ones decode.

**A replaced definition is kept for 10 s** for messages exported before the change. Without it a
duplicated or reordered datagram decodes to garbage, and a duplicate of the old template undoes the
change until the next refresh. Keeping it for good would break an exporter whose clock is set back.

**Threads.** Each datagram is stamped with the common clock and sent to the thread that owns its
exporter. The bound on waiting data is per hash partition, 64 of them whatever the thread count,
because a bound per thread would make results depend on that count. On a loaded machine the `small`
scenario took 54, 36 and 30 ns of wall time per record on 1, 2 and 4 threads: reading and copying
stay serial, so this is for elapsed time and costs CPU time.

## Real captures

Besides the captures in the tests, we decoded 88 groups of public test inputs from Akvorado,
Logstash's NetFlow codec, Telegraf and tcpdump, and compared octet and packet sums with tshark's.
77 agreed. The other 11:

| Groups | Difference |
| --- | --- |
| 3 | Broken lengths, which we refuse and tshark decodes in part |
| 2 | Total counters, which we convert and the comparison did not sum |
| 1 | Biflows, where tshark's sum includes the reverse counters |
| 2 | Inputs that the test set also has, where our sums equal its expected ones (H3C, an sFlow switch) |
| 1 | NetFlow v5 datagrams in an sFlow capture, which tshark was told to decode as sFlow |
| 1 | Data precedes its template in one datagram; tshark skips it and we wait |
| 1 | A v9 header's count is too low; tshark stops there and we follow the set lengths |

Cisco ASA exports element 85 with no packet counter, as an event's size, so 85 counts as a total only
together with 86. Turning totals into deltas would need state per flow, and two relays would then
normalize one message differently; a total is instead marked as cumulative. A biflow stays one
record, because splitting it would break the record count and the sequence arithmetic.
