# Runtime and transport

One thread runs a process's protocol code and its sockets, since nodes may have one core. Outgoing
frames stay on the heap by reference and are copied to direct memory a chunk at a time, only as the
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

## Buffers

A node's profile showed stack traces being filled in on the event loop: Netty's leak detector samples buffers.
`TransportBenchmark` with native TLS on four cores of a busy machine; CPU-seconds per GB of rounds 3 to 5, one process
for each row. Bare sockets took 0.52 to 0.70 in all of them.

| Variant | Runtime | With TLS |
| --- | --- | --- |
| Adaptive allocator, 128 KiB chunks | 0.80 to 0.89 | 1.19 to 1.24 |
| No leak detection | 0.67 to 0.84 | 0.93 to 1.09 |
| That and 512 KiB chunks | 0.54 to 0.64 | 0.95 to 1.04 |
| No leak detection, 256 KiB chunks, the pooled allocator (chosen) | 0.41 | 0.82 to 0.89 |

The allocator was not measured by itself. The runtime now beats the "roofline" of blocking sockets, which was
therefore no floor.
