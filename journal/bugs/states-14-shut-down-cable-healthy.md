# states-14: a shut-down bundle member or host cable was `healthy`

**Found by** an independent model testing drains on real nodes.

**Symptom.** While its drain was `drained`, `/api/v1/links/ID` called an unrepaired cable `healthy`, and it counted as monitored (D17). The same held without a drain request.

**Cause.** `LinkClassifier` read the link counts, in which a record that does not name a cable counts on every cable that it may have used. No route shows the state of a cable. A dead member therefore kept a share of the records, and a host's cable passed for a standby.

**Fix.** `IdleCables` follows the records that name a cable. A cable is idle if its port is down, or if only its siblings were named for three windows and for as many records as show that any link has stopped. It stays idle until a record names it. The classifier lists it under `uncovered_links`, so stored verdicts give the same answer for past windows. Members are compared only in a direction in which one device divides the flows, and in which the cable has been named.

**Attempts.** Comparing both directions made standby cables idle in 3 of 13,356 link-windows, since they only receive. Comparing what a host's two switches send to it did so in 4.

**Measured.** Simulated fabrics of 228 to 288 links, 53 windows each, seed 1. Healthy ones with bundles, dual-homed hosts or standby cables, at 3 to 10 records per host and second or with sFlow, have the same number of unmonitored links in every window as before. Shut-down cables are unmonitored from the third or fourth window until their return. None was before, unless it had too few records anyway.

**Tests.** `IdleCablesTest`. The rules for port counters have no test of their own.

**Cost.** The new checkpoint section `idle_cables`, with two bits for each link. It starts empty after an upgrade. Without port counters:

- A cable is still `healthy` for its first 15 s without traffic, and longer with few flows.
- A host's cable that no record has named since the cluster's start or upgrade passes for a standby. So does one to a second switch on which the host has never sent.
- A member of a bundle whose records name no members is never idle. It already has the gap `link_sets`.
- After a failover the formerly active cable is `unknown`, because its records equal those of a shut-down one.

A host's cable that leaves its bond while counters show its port as up passes for a standby.
