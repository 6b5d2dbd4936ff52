# A drain is safe only with proof

Testers found thirteen ways to get a grant that cut off a host or filled a link. A drain counted as safe whenever no check
objected, four computations projected the load, and three defined spare capacity.

## The design

`ReservedLinks` is the one computation. It takes the links that are down, doubted or granted out of the fabric, and
`LoadProjection` moves their traffic before that of the requested link.

| Problem | Option | Built | Assessment |
| --- | --- | --- | --- |
| The far ends of the moved flows are unknown | Count a matrix of racks | No | Workers do not know the requests, and nearly every record of a large fabric has another pair |
| | Charge every far link with all moved traffic, at the limit of 80% | No | Any busy rack would forbid every drain |
| | Expected shares at 80%, and the worst case at 100% on the usual loads | Yes | A hash chose the moved flows, so no link grows by a larger factor than the replacements |
| Export in bursts | Learn the period | No | One more estimate that can be wrong |
| | The highest mean of 12 to 24 windows, by rack | Yes | Never too low for periods up to 120 s, and up to 1.85 times too high at 60 s |
| A sibling's state | Remember when it was last seen | No | It may have died since. A request waits up to four windows for a record instead |

## What the first versions got wrong

`DrainGrantPropertyTest` showed each of these, as safe requests that were refused on seeds 1 to 10.

| Version | Refused | Cause |
| --- | --- | --- |
| What the baselines lack counts on every tier | 9 under flow sampling, 23 under packet sampling, of about 100 | Baselines learn nothing from packet samples, so all load crossed every tier. A rack with one dual-homed host was assumed to pass all its traffic to its neighbor |
| A plain mean for each link, and only the dual-homed hosts' share | 6 and 5 | All traffic of a dual-homed host was assumed to leave its rack, at the limit of 80% |
| That assumption only at 100% | Within the test's 5% | |

## Results

The same requests went to a712c322 and to this version, on 40 fresh random fabrics (seeds 1000 to 1039) whose links are at most 40% full.
A request is safe if the true loads stay within 80%.

| Sampling | Safe, and granted by a712c322 | Still granted | Granted only now | Mean time of windows until the decision |
| --- | --- | --- | --- | --- |
| Flow | 397 | 394 (99.2%) | 12 | 8.1 s, now 8.2 s |
| Packet | 404 | 395 (97.8%) | 13 | 7.6 s, now 7.6 s |

Nine of the twelve lost requests are cables whose sibling would be at 67 to 79% by the earlier estimate. These times leave out the wait for a
window that ends after the request.

On a712c322, 9 of the test's 40 seeds got a grant that filled a link. Of 120 fresh seeds, one still did here (2022): the load of a rack
without stated routes did not reach the tiers above. It now takes all of that rack's uplinks. Of 100 more, one did too (3055): a dual-homed host's traffic
with its own rack crosses that rack's uplinks once it uses its other switch. Both seeds are in the test, and the table above is unchanged by their fixes.

On the full topology with 0.25 records a second for each host, the advice took 280 of 1,118 profiler samples of the localizer's rounds, against 62 of 907
before. That is one run of 14 windows for each version, on a busy machine.

The checkpoint has the new section `recent_loads`: 96 bytes for each rack and busy multihomed host, and 4 for each link between switches. After an upgrade,
the load is unknown for the first four windows.

## On an FRR fabric

`bin/frr-fabric check-drains` ran twice at analysis version 13. It passed on cores that it had priority on. On a machine with more runnable threads than cores, the right drain was `not_helped`: 3.7% of the later flows were slow, against 0.0% in the other run. The machine's load is the probable cause, and was not confirmed.
