# The normalized message

## Problem

A message must be readable on any node without templates, and each of its bytes is copied to three
disks. The design study put replicated appends at 3 to 8 CPU-seconds per GB (its figure, not ours),
so one byte per record costs 3 to 8 ns, as much as a whole decoding stage.

## Options

Sizes are for an IPv4 record. Only the last option was built; the others were estimated.

| Option | Bytes per record | Why not |
| --- | --- | --- |
| The raw datagram with its templates | 55, plus templates | Twice the size, and every node needs vendor logic |
| Fixed rows with a wide escape | about 33 | 7 to 12 bytes more, or 20 to 100 ns of replication; two row formats |
| Columns with bit widths | about 21 | A loop per column: 13 loops for a message of 3 records; hard to write from a document |
| Rows with per-message byte widths | 20.8 on the `small` scenario, 26.0 in `DecodeBenchmark` | Chosen |

Addresses are stored XOR the first source address, because an exporter's sources share a rack
prefix. Values that rarely vary within a message (protocol, class of service, time unit, sampling)
share one word that is stored XOR the first record's, ordered so that the most variable byte is the
lowest. Times are an age and a duration in the exporter's own unit. A field that is 0 throughout
takes no bytes, so IPv6 and sFlow fields are free for IPv4 IPFIX. A simple client can still write
constant widths.

The price is a 60-byte header: with 3 records per datagram a record takes 41.6 bytes.

Rows are read without a branch per width by loading the 8 bytes that *end* at a field. The header
precedes every field, so a batch needs no padding.

## Identity

The identity hashes the raw payload, not the normalized bytes. Otherwise a duplicate that arrives
after an options record would differ in its sampling interval and be counted twice. The source port
is in the header, because sequence numbers are per port, but not in the identity, because a switch
may send the same message to two relays from two ports.

## What fuzzing found

Jazzer ran on four targets. It found one bug, in under 600 inputs: garbage 64-bit timestamps gave a
start and an end whose difference overflowed to a negative duration. The seeded mutation test had
missed it in 3,000 inputs. Times are now masked to 55 bits when rows are read, which also covers
rows from foreign clients. Afterwards 3.7M datagram sequences, 2.0M message batches and 5.1M saved
template files gave no finding; 0.5M capture files had given none before.

## Version 2: bits instead of bytes

On separate machines a byte costs far more than the design study's figure. Nodes handle five ends of network hops for
each record, at about 3.3 ns a byte in the tunnel and 1 ns in TLS and copies: 20 ns for each byte of a record. After a
partition, nine nodes at 40M records/s would each have had to write 286 MB/s to disks that take 250.

Widths are now in bits. That alone was estimated at 18.3 bytes, because one large flow sets the width of octets,
packets and duration for the whole message. Those three are therefore split into an exponent in the row and a mantissa
of that many bits after the rows. The exponents have fixed positions, so no load waits for another's length.

500,000 records of `medium`, 25 to a message; the versions alternating in one JVM with `InlineSmallCode=2500`, best of 150:

| Version | Bytes per record | Datagram to message, ns | Message to columns, ns |
| --- | --- | --- | --- |
| Byte widths | 20.1 | 26.8 | 12.3 |
| Bit widths, one store for each field | 16.2 | 45.5 | 17.7 |
| Three fields to a store when they fit 56 bits (chosen) | 16.2 | 34.0 | 17.8 |

So 13 ns buy 3.9 bytes: an estimated 80 ns on separate machines, about even on loopback, and a loss for `analyze`, which
shares the code.

| Considered, not built | Why not |
| --- | --- |
| `Long.compress` over a mask of the bits that vary | Fast only on processors with a fast instruction for it |
| A dictionary of service ports | About 1 byte, for a lookup per record, and only where a rack has few services |
| A header with optional fields | About 0.7 bytes, for variable offsets in every accessor |
| Senders writing to all three holders | Two of the nodes' five network ends, but it only moves the cost to the senders |

Validation does not add up the exponents, which would read every row. The bases moved behind the bits, so that an 8-byte
load cannot leave the message, and mantissa positions are clamped. A forged message gives wrong numbers, but the same
ones whatever follows it in a batch.
