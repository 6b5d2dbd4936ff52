# Where to read SONiC's routes

**Problem.** The manual sent SONiC to gNMI's OpenConfig AFT. The source of sonic-gnmi (branches 202012 to 202511, and master) and sonic-swss was read. The server has no `afts` path.

| Option | Result |
| --- | --- |
| FPM | Zebra has one connection, and `fpmsyncd` uses it |
| Redis directly | Not built. It would need the database opened to the network |
| `APPL_DB` over gNMI | Chosen. It samples every second: the minimum of 20 s belongs to the OpenConfig translation |

| What the source does | What the connector does |
| --- | --- |
| `fpmsyncd` deletes a key before it writes it, and the server omits an entry that equals the last one that it sent, also after a deletion. A route could stay withdrawn for good | The deletion of the last sent key makes the route unknown, until a subscription to that key answers. It stays open while the entry could still be omitted. Subscribing to the whole table again was rejected: one failed rack would make every switch do so |
| A change is dated when it is sent | Changes without a pause for over 1 s make the switch unknown |
| A flushed database sends no deletions | The sampled field is then empty, which ends the subscription |
| Before 202405, an empty table is refused | Attempts leave out the tables of groups and of port channels in turn. We first assumed that this had changed in 202311 |

**Tested.** `SonicSourceTest` has a server with these behaviors. Once, outside the tests, a Python transcription of the server's algorithm ran on a real Redis, with a real connector and analyzer: 3,000 routes,
flaps, two bursts of 24,000 changes and a flush. With two seeds, 1,997 sampled routes were known and 527 unknown. None was wrong, with a tolerance of 1 s.

**Not tested.** SONiC's own server, because its Go modules were not available; `fpmsyncd`; any switch. If the server's Redis subscription fails while its sampling goes on, the source suggests that changes stop without a sign.

## FRR

`rib_process` skips the deletion of a kernel route in the tags 10.3 and 10.4.0, and not in 10.2, 10.5.0, 10.6.0 or master. The manual's versions are right. `bin/frr-fabric check` passes on 8.4.4 with the new tables.
