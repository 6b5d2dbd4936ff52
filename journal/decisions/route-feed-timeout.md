# When windows stop waiting for a route feed

**Problem.** Windows waited without a limit for the feed of every region, so a regional outage stopped publication although a majority was up.

## What the timer measures

| Option | Why not |
| --- | --- |
| The age of the feed's watermark | A replay, and every backlog after a loss of the majority, would expire a working feed |
| Its lag behind the other feeds | Does nothing for a single feed, and a feed that uploads ahead would expire the others |
| The time since its last batch | A feed at half of real time would delay windows without a bound |
| The time for which a delivered window lacked routes, less the advance of the watermark | Chosen. It is the rule for senders, and needs the same inputs |

These were compared on paper; `RouteFeedTimeoutTest` has the cases. Only the localizer knows what senders have delivered, so it owns the timer.
The timer travels to the next attempt as one more `SenderDelay`, which needed no new format and has the same rules for outdated values.

- **Senders.** Their timeouts stand still while the routes do, so the dead region's relay would have cost another 10 s after the feed. They resume
  at 35 s. On real processes the relay expired 0.5 s before the feed, and the longest lag was 48 s, of which 3 s is the relay's usual delay.
- **No feed at all.** The localizer then advances the routing watermark for each window. That watermark was what kept a sender with a wrong clock from
  closing future windows, so the advance stops at the analyzers' confirmed time, or at a bound that no clock step affects (bugs/simulation-1848-feed-timeout-after-a-clock-step.md).
- **A new cluster** first waited for its first routes without a limit, because windows without any route only consume the relays' spools. Its feeds
  now expire like any other (bugs/known-36-cluster-without-routes.md).

**Wrong at first.** The timer used the senders' delivery watermarks. In simulation seed 54, back-pressure held those at the oldest window, which had its
routes and waited for the dead relay, so the two waits added up to 56.6 s. The timer now uses the relays' input watermarks.

## Measured

The planted bugs `no-feed-timeout`, `punctual-feed-expires` and `expired-feed-stays-known` fail 10, 9 and 9 of seeds 1 to 10 with `--faults REGION_OUTAGE`.
