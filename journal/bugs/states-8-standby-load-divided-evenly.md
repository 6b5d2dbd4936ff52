# states-8: the load of active/standby hosts was divided evenly among their switches

**Found by** an independent model testing drains on a running node.

**How it showed.** Only spines exported, and dual-homed hosts sent 300 Gbit/s to outside addresses by one switch. A request was granted "at about 51%", and the rack's other uplinks reached 103%. This came from the fix of answers-2.

**Cause.** `SwitchShares` and the tracer divide a flow evenly among its source's switches unless one of them exports it. Random fabrics with export from tier 2 showed two more errors of that kind. Half of a flow to a host of the standby switch counted on no link between switches. An outside address behind a rack counted on none of that rack's uplinks.

**Fix.** `UnexportedLoadScan` counts the most load that each such rack switch can have. A flow counts on the switch that the exporter's interface leads to. Without that, it counts fully on each switch of its source. `DrainLoads` adds what exceeds the even division, and never subtracts. Scoring and alarms do not read these counters, and no checkpoint section changes.

**Cost.** Fewer safe drains are granted where rack switches do not export. The added load counts on every tier, like all load without a path.
Where a flow crosses two exporting switches of one tier, it seems to count twice, as it did before; the cause was not traced. The fix doubles that error too.
The table has the same requests before and after the fix, on the random fabrics with dual-homed hosts among seeds 1 to 8, with export from tier 2 only.
Safe requests are at up to 40% load, with active/active and active/standby hosts. Harmful ones are at up to 80%, with active/standby hosts.

| Ingress interfaces | Single-homed hosts with outside addresses | Safe, granted of 75 | Harmful, granted of 83 |
| --- | --- | --- | --- |
| Yes | None | 62, now 53 | 2, now 0 |
| No | None | 62, now 29 | 2, now 0 |
| Yes | Two thirds | 33, now 10 | 11, now 0 |
| No | Two thirds | 33, now 10 | 11, now 1 |

**Still open.** The remaining harmful grant is outside-rack.

**Tests.** In `DrainGrantPropertyTest`: `countsTheLoadOfAHostOnItsActiveSwitch`, `noGrantFillsALinkTowardTheStandbySwitch` and `noGrantFillsALinkOfAnOutsideAddressThatOnlyTier2Exports`. Each failed before the fix.
