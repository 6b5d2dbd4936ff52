# Port counters from Prometheus

**Problem.** Prometheus dates a sample by the start of its scrape, and a slow SNMP walk ends after that time's window has closed. Counters are optional, so no window may wait.

| Option | Outcome |
| --- | --- |
| Date a sample by its arrival | Not built. A poll every 3 s would change a 10 s interval by up to 30%, and the load with it |
| Imitate sFlow datagrams | Not built. They would need leases, and their sequence numbers would enter coverage |
| **A message protocol of its own, sent in the present window with the sample's age** | Intervals are exact, coverage ignores it, and it is deduplicated and stored like any message |

The sender first reported itself as drained. That still registers it, and a new localizer would wait for its first heartbeat, so it now sends none.

A port's samples must come from one source, since SNMP and sFlow count errors differently. sFlow wins while it is fresh, and a polled sample that is not
newer than the last is dropped, which also makes redundant connectors harmless. One instant query returns the values and `timestamp()` together. A range
query would return each sample several times.
