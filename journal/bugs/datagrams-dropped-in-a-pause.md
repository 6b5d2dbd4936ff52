# Records that were sent over UDP and not published

One of nine runs of `compare-udp wavecrest 20 60` lacked 2,632 of 233M records, about 130 datagrams. The script kept no status of the relay, so that run's cause is not proven.

**Accounting.** The script now prints the datagrams that were sent, read, dropped at the sockets, late and acknowledged, waits for the last window, and fails unless all are published.
With overloaded generators and a relay that was stopped for 2 s, 2,190,731 sent datagrams were exactly 95,900 dropped, 463,012 late and 1,631,819 acknowledged ones, and the
published records were the acknowledged ones.

**Probable cause.** In that run, at 1.6M records/s, the relay's garbage collector paused all threads for up to 196 ms, while it copied unacknowledged batches. The 16 sockets of a port
had 128 MiB with the kernel's overhead. That is 0.3 s at 3.9M records/s, and less for the busiest socket.

**Fix.** A port has four times the buffer, in up to 64 sockets. The kernel allocates it only while datagrams wait. `UdpReceiverTest` sends 192 MB to a receiver that does not read.

**Such a drop is counted (known-3).** A relay was stopped while one exporter sent 6,000 datagrams. Its `dropped_datagram_count` was 2,363, and the window lacked the 66,140 records of
those datagrams. The window was incomplete, and reported 108,115 missing records: the gap, and a forecast of the last second that the burst had raised. The windows before and after it
were whole. `TrueCoverageTest.reportsEachRecordOfABurstThatASocketDrops` checks that the reported loss is at least the dropped records for IPFIX, NetFlow v5 and sFlow. The first run
cannot be repeated, so its cause stays probable.

**Where an overflow shows.** The metric has every dropped datagram: `UdpReceiverTest.countsEachDatagramOfAnOverflowAsReadOrDropped` overflows a real socket, and the read and the dropped
datagrams add up to the sent ones. Coverage has those that a later datagram of the same window follows. A drop at a window's end leaves no gap in it, and counts only if it leaves a
[dip](last-second-cut.md). `TrueCoverageTest.statusIsRightWhenASocketDropsTheLastDatagramsOfAWindow` checks that 1% leaves the window complete, and that 7.5% does not.
