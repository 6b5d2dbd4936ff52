# What the simulator models, and how

## Problem

The detector is accepted on data from a generator that we never see. A simulator that is easier than that one
teaches the detector nothing, and one with fixed constants teaches it the wrong thing. It also has to make 4M
records a second of a 310,000-link fabric, for hours, on a few cores.

## Options

| Option | Why not, or why |
| --- | --- |
| Packet-level or fluid simulation of all flows | Not built. At 1 in 35 flows sampled, the full fabric has 110M true flows a second, and their rates are coupled through every link, so nothing partitions |
| Independent records with a slowdown factor on faulty links | Not built. It has no load, so congestion and faults differ only by a label, and no TCP, so loss hurts small and large flows alike |
| Generate only the sampled flows, against link loads that are computed in closed form | Chosen. Flows are independent given the events, so any rack and any second can be generated alone |

The price of the third is that a link's state comes from the event that causes it, not from the flows that
happen to cross it. An incast computes the arrival rate that fills its link to 98%, and puts the fair share,
the queue's delay and a loss rate on the link for everybody else. `TrafficTest` checks that the exported bytes
times the sampling interval reproduce the computed load of each tier, and the capacity of a congested link.

## Decisions

- **Defaults are distributions.** About 100 values are drawn for each seed, so nobody can tune to a default
  without noticing. Each draw is keyed by its path in the file, so `--set` changes one thing only.
- **A flow progresses at the inverse of the duration that it would have under the present conditions.** That one
  rule gives slices, faults that begin in mid-flow, flapping and rerouting. All draws are made when the flow is
  created, so the same function, run without one fault, is the counterfactual that defines a hurt flow. The test
  compares it with a second run that has no fault at all.
- **Speeds follow loads.** With log-normal host weights, a fixed speed overloads the busiest hosts, and capping
  the weights removes the skew that we want. Each link gets the lowest standard speed that fits.
- **Persistent connections have no state.** A slice is a function of the connection's slot and the time. With a
  tenth of the records from them, the full fabric would otherwise hold 4M connection objects and need minutes of
  lead-in to reach a steady state.
- **The simulator forwards by its own tables** and shares only the two hash functions with the tracer. It writes
  the feed that a routing protocol would: draining one rack uplink puts a more specific route on every other
  top-of-rack switch, 25,000 updates at full size. `RoutingTest` compares the two on random fabrics.
- **Elephants are visible by default.** Five true flows can fill a link, and at 1 in 35 the chance that none is
  sampled is 87%. That is the same data as a link whose rate has dropped, and no method can be right about both.
  By default 2 to 16 are exported and stand for the rest; the key `flows` gives the invisible case.
- **A blackhole on a host's uplink leaves no record of the flows that it stops**, because they never reach the
  exporting switch. It shows only in the flows towards that host, whose ACKs are lost.

## Mistakes

- Simulated sFlow first had exporter clock offsets, like the other formats. sFlow exports no time, so its
  records fell outside the run's windows and the evaluation crashed on the window after the last.
- Background loss was going to enter the square-root law like any other loss. At 1e-5 and a 40 ms round trip that
  caps every inter-region flow near 110 Mbit/s, and elephants could not fill their link. It only causes timeouts.
