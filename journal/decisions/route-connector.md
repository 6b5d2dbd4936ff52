# How the route connector knows that its routes are current

**Problem.** A watermark says that every change up to its time has been sent. FPM has no times, no heartbeat and no end of the table. gNMI has times,
but a quiet stream and a dead one look alike. An adapter that writes the clock's time as its watermark vouches for a switch that it has already lost.

| Question | Option | Result |
| --- | --- | --- |
| A loss is noticed late | Mark it when it is noticed | Leaves up to a timeout of stale routes as known |
| | Keep the watermark a timeout behind, and mark a loss from the watermark on | Chosen. The committed watermark is 3.5 to 4.1 s old at the default of 3 s |
| A silent FPM peer | Write probes to zebra | Not built. FRR 8.4 ignores its input, so this shows no more than TCP does |
| | TCP keepalives | Chosen. In the FRR check, a switch that is cut off is unknown from the moment of the cut |
| A silent gNMI peer | HTTP/2 pings | Not built. The transport answers them, also for an agent that hangs |
| | The timestamps of a sampled leaf in the same stream | Chosen. They also show a backlog |
| The end of an FPM table | A quiet period | Never comes on a busy switch |
| | At most 100 frames in 2 s | Chosen. Zebra's table walk pauses for 1 s when its buffer is full, and then writes thousands |
| A standby without switches becomes the writer | A priority in the log | Needs a new format |
| | A connector's watermark lags by up to 8 s with its share of unknown switches | Chosen. The existing rule then lets the better connector take over |
| Names of bundles | Two more columns in `links.csv` | Not needed: the switch reports each name's ifindex, which also checks the inventory |

## What failed

- **Starting 1,000 gNMI subscriptions a second** worked through a gateway. With 19,000 separate TLS connections on a busy machine, handshakes timed out, gRPC
  reconnected by itself, and the connector had not recovered after two minutes. Now at most 64 starts are under way, and a failed call gives up its channel.
  The machine was less busy in the later runs, so they are no paired comparison.
- **We took FPM's order for the kernel's.** That holds for routes that zebra installs. For a route added with `ip route`, real FRR reported the next hops
  sorted. Such a route is now unknown where the inventory states a hash.
- **Restarting only zebra** left the kernel without BGP routes for good, because bgpd 8.4 does not install them again. The connector reported that correctly. The
  check restarts both daemons.

## Checked once, outside the tests

The tests' gNMI server shares our subset of the schema. So we also generated a Python server from the published `gnmi.proto`, and ran two route feeds and a standby against
it and three analyzers, with TLS, `proto` and `json_ietf`. All 54 routes were right. Pausing the writer and then killing its successor added no line to the routing history.
When the server was paused, the routes were unknown from about 0.9 s before the pause. On real FRR, IPv6 routes, weights and blackholes decoded in both encodings, and a route
in another kernel table stayed out. This kernel has no VRF devices.
