# Runtime and transport

One thread runs a process's protocol code and its sockets, since nodes may have one core. Outgoing
frames stay on the heap by reference and are copied to direct memory 128 KiB at a time, only as the
socket takes them; handing whole frames to Netty would copy a broadcast once for each peer at once.
Incoming bytes go straight into the frame's final array.

`TransportBenchmark` at commit 9a5c2d7, 256 KiB frames over loopback, both ends together, on a shared
32-core AMD EPYC virtual machine:

| Path | CPU-seconds per GB, rounds 2 to 5 | First round | GB/s |
| --- | --- | --- | --- |
| Bare sockets and direct buffers: the roofline | 0.71 to 0.75 | 0.77 | 1.9 to 2.0 |
| Runtime | 0.89 to 0.96 | 3.0 | 1.7 to 2.1 |
| Runtime with the JDK's TLS | 1.68 to 2.71 | 5.7 | 1.0 to 1.2 |

`openssl speed` gives 2.3 GB/s for AES-128-GCM there, or 0.88 CPU-seconds per GB for both ends. That
is about what TLS adds, so a native TLS library was not tried for throughput. BoringSSL came later, for its
handshakes (every-analyzer-votes.md). One loop thread limits a node to about
1 GB/s with TLS.

## Rights

The certificate's subject names the right, and all nodes share one certificate. One for each node
would allow revoking a single machine, but would make adding a node need the authority's key.

## The simulated disk

Offloaded I/O takes effect at the end of its latency. If it took effect at the start, a power loss
during a slow sync would never lose anything, and acknowledging too early would go unnoticed.
