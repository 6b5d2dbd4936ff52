# Held-out kinds of operations

## Problem

The attribution was developed against the 36 kinds of `operations.yaml`, so its result on them says little about
events that nobody listed. Twelve more kinds were written without reading the detector, its tests or its
documentation, and without running it on them. Their signatures have unit tests, but have not been compared with
real TCP. All weekly counts are estimates.

## Decisions

- **New mechanisms, not new ranges.** Six host rules and a SYN cookie reply were added. The kinds select flows by
  what no earlier kind uses: whether the connection is new, the client's subnet, or the NIC's hash. Others change
  sizes, windows or round trips, or begin on a whole rack at once.
- **`held_out` keeps them out of the default draw**, so the other cases of the suite keep their bytes.
- **Only `receive_queue_overload` is ambiguous.** No switch meters behind a host's link, so a drop in the NIC's ring
  equals one on the cable. The three firewall kinds are not: a blackhole also stops open connections, or new ones,
  and does not follow subnets. A host with few sampled flows may still lack the records that show this.

## Left

- Not modelled: a path MTU blackhole, which needs a flow that blocks after its handshake; a step of an exporter's
  clock; pause frames; starvation of a low class of service.
- The firewall kinds spare UDP. Failed requests cause no retries. A flood does not slow its victim.
- A failover takes no traffic from the other region, and its load reaches only the servers' links.
- Once the detector is changed because of these kinds, they are no longer unseen.

The kinds became calibration material with [stalled-flows.md](stalled-flows.md), and joined the weekly mix. `held_out` and the case
`unseen-kinds` were removed.
