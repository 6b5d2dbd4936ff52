# sFlow double counts

## Cause

`tokenless-sflow-pair` and `network-delayed-sflow-copy` came from two guesses in the [leases](../decisions/sflow-leases.md). A datagram
without a token counted if it continued a distinct series. One with a token counted if its uptime allowed a reboot.

## Why no rule can decide them

Take two histories with the same numbers, uptimes, capture times and tokens. In one, a datagram is a copy; in the other, a rebooted agent
sent it. They differ only in whether its hash equals one that was counted. A state of b bits cannot tell that for more than b datagrams. So a
bounded checkpoint must refuse the datagram, or assume a bound on the delay of copies.

## Options

| Option | Result |
| --- | --- |
| Refuse every repeated number and uptime, also from relays | Needs no assumption. But a switch with a steady rate, such as one that sends only counters, is refused after its second reboot for as long as it ran before. Not built |
| A bound on the delay alone | The failing test delays by an hour, and any bound only moves the case. Not built |
| One hash bit for each datagram | Safe, but refuses half, and grows by 19 kB/s at 150,000 datagrams a second. Not built |
| Without a token, refuse. With one, require a hash that shows the restart, and 10 minutes since the numbers were counted | Chosen |

The token bounds the delay in the receiver, and the 10 minutes that in the network. No decision to count uses a capture time or the fit of a series any
more, so a handover between relays with different clocks refuses nothing. Contests, revoked rights and the check of the boot time are deleted.

Reboots in quick succession would now be refused. They can only repeat the first datagrams of a boot, so an agent keeps all hashes until
its 16,384th datagram, from a separate budget. That also ends the loss of 250 datagrams in the review's tokenless restart: it is now 0, and so it is in
300 seeds of restarts in outages, which allowed 1,500.

## Cost

- Without tokens, a repeat of a boot of over 16,384 datagrams is refused while numbers and uptimes lie in the earlier ranges.
- With tokens, such a repeat that is first heard at n loses up to n / 4 datagrams, where it lost 15 s.
- The checkpoint can hold 131,072 more hashes, about 1 MB.
- A network that holds a datagram for over 10 minutes and across a restart of its agent can still cause a double count.
