# W64: a host link that slows all its flows was not named

Found by an independent model testing verdicts: 128 hosts, four ports, and one host link whose flows take ten times as long. Five of six seeds gave
nothing. The sixth gave an advisory that closed as `relocalized` while the link was still slow.

## Cause

An advisory needed a ceiling that fitted about as well as every other cause. A factor fitted a slow host better, by 13 to 64 nats of 8,000, and a slow
host was published as "no fault". So the *shape* of the harm cleared the link, although a fault can have a shape that no model has. The same held for one wait
on all flows, a factor on a hash of the flows, and arbitrary slowdowns.

## Fix

If the counts are certain, no load explains the slow flows and no fault wins, `UniformSlowdown` asks only *which* flows are slow. It fits the best harm that
selects flows by direction and chance, and sums each flow's evidence by service, by rack of the peer and by kind of connection. A class that a true harm
reaches has a sum below -x with a probability of at most e^-x, so negative sums show flows that are spared. If there are none, the link gets a `host_or_link`
advisory. The result is kept apart from the alternatives, so that it cannot delay an alarm.

The wait for missing load ends 30 s after the onset. It had no end, so a link under a switch with an unknown sampling interval never got an advisory.

## What failed

- **The sums alone.** On recorded episodes of `operations`, 15 of 17 changed idle timeouts and several tenants' limits and new workloads got an advisory:
  a weak harm on a small share of the flows opposes no class. Slow services, address filters and connection overhead now displace the advisory if they fit
  decisively better, and a host that receives a surge of flows gets none.
- **The fault's blocking as a uniform harm.** Its scope can be the host's role as a server, and a scan can have all sampled flows. Restarts, reboots, closed ports and scans
  then got 47 advisories in about 500 recorded episodes. Where flows are blocked, a filter now displaces the advisory as soon as it is more probable, which leaves 5.

## Cost

A starved host, a live migration and a power cap give the same records as this fault, and now get the advisory too. So does a slow service that has nearly all of a
host's flows, as in an overlay. Advisories on everyday events rose by a fifth ([figures](w68-false-alarms.md#paired-with-the-release)). A certain suspect on a host link takes up to five more small fits.

## Tests

`UniformSlowdownTest`, and `CausesTest.stopsWaitingForMissingLoadOnceASlowdownHasLasted`. Five tests that expected "the host" for such flows now expect the advisory.
