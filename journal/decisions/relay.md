# The relay

## Spool

Every message goes through the spool, also while the cluster is healthy. Spooling only on overflow
would save a write, but a crash would then lose the 10 s that wait for acknowledgement, and the
recovery path would run only in emergencies. Normalized messages are spooled instead of datagrams:
24 bytes a record against 56 in a capture, and no templates are needed to read them back. At the bound
the oldest go, so that the cluster reaches the present sooner.

## Clock

The watermark closes windows for good. With the system clock as capture time, one step forward by an
hour would publish an hour of empty windows and make all real data late.

- Capping the watermark at the last record's window, as replay does, is safe, but a silent fabric
  would then publish nothing instead of incomplete windows.
- Chosen: the monotonic clock, slewed towards the system clock at 500 ppm. It steps only after 10 s
  without an admitted message, and gives no watermark until an exporter has agreed with it.
- That rule alone left the last window open after a restart without new traffic. An unconfirmed clock
  may now close windows up to that of the last spooled message.
- "No admitted message" was the wrong test: sFlow is stamped by this very clock, so one agent kept a clock that was an hour
  ahead after its correction. Exporters with a time of day now vote, and a tie goes to the system clock, unless that is
  behind the published windows. A wrong step is no longer final, since windows cannot pass the route feed's checked
  watermark: after a backward step a new sender reads the spool again, without the chunks from the future.

## Speed

`benchmarks/scripts/compare-udp wavecrest 5 45`: 0.97M records/s from 24,960 exporters over loopback, on a
shared 32-core AMD EPYC virtual machine with a load average of 27 to 118. These are single runs, not
alternated, so they show only large effects.

| Version | Relay, records per CPU-second, steady (whole run) | Receiving thread, CPU-s in 15 s | nfcapd, steady |
| --- | --- | --- | --- |
| Wake up for each datagram, two runs | 1.40M (1.10M), 1.50M (1.13M) | 3.3 | 0.16M, 0.16M |
| Pause up to 2 ms once the sockets are empty | 2.27M (1.36M) | 1.8 | 0.11M |

nfcapd stored only 6 to 17% of the records in these runs. The design study had 1.7M per CPU-second
for it with as many exporters; the difference is unexplained, so these figures are no basis for a
ratio.

## Pauses lost datagrams

The worst window had coverage 0.98 in one run, and 0.91 in the run at load average 118. The socket
buffer was capped at 4 MiB, about 90 ms of this traffic. The suspected cause is garbage collection:
on this machine the first touch of memory costs up to 1.6 s per GB, and the load generator showed
young collections of 700 to 960 ms while its heap grew. ZGC did not help ([jvm-options.md](jvm-options.md)): the cause is any delay in scheduling
the receiving thread.

The kernel's limit is for each socket, so the relay now binds up to 16 with `SO_REUSEPORT`, which needs no privilege.
That option would also let a second relay bind the port and silently take half of the exporters, so a socket without it
is bound first, as a probe. One exporter still has only one socket's buffer.

`compare-udp medium 160 45`, one run on a busy machine, 43.64M records sent:

| Collector | Records kept | Records per CPU-second, last two thirds | Whole run |
| --- | --- | --- | --- |
| Relay, 16 sockets of 4 MiB | all | 3.29M | 2.22M |
| nfcapd, one socket | 94.2% | 2.78M | 2.91M |

The gain in CPU over the earlier 1.9M to 2.5M is not attributed: smaller messages, less compilation and a smaller heap
came at the same time. `recvmmsg` was not tried; the receiving thread is under a quarter of the process.

## A restarted relay's sender id

A restarted relay has a new sender id, and the cluster waited out its 10 s grace period for the old one.
After a SIGKILL and a 5 s restart, one window was published 17.1 s after its end instead of 3.3 s.

- Keeping the id would also have needed request ids that never repeat across starts, and two relays with
  a copied directory would have shared one watermark for good.
- Chosen: the relay saves its id, and the next run follows its first heartbeats to the localizer with a
  `leaving` heartbeat for that id. It needs no change to the protocol, and a lost heartbeat only brings
  the grace period back. The worst window after a SIGKILL and a 3 s restart then took 5.1 s (one run each).
