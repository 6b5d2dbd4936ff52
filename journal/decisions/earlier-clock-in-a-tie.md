# In a tie between analyzers' clocks, the earlier one counts

**Problem.** With two running analyzers whose clocks differ, a route watermark at the later clock's time is either true (the other clock is
behind) or in the future (the feed shares a clock that is ahead). A future watermark closes windows on stale routes, which once put an alarm
on a healthy link. `TiedClocksTest.watermarkIsReducedAlthoughTheExportersAreAheadToo` showed that this was still possible.

| Option | Clock ahead | Clock behind by E |
| --- | --- | --- |
| Export times break the tie ([tied-clocks](../bugs/tied-clocks.md)), also from heartbeats ([after an outage](../bugs/tied-clocks-after-an-outage.md)) | A wrong answer if one exporter was ahead too in the last 10 minutes | No delay, except for sFlow, `replay` and other senders after a long outage |
| The earlier clock | The watermark is reduced to the present | Windows lag by E to 2E |

**Choice.** The earlier clock. The vote had been repaired twice, and each repair left a further known issue. A delay is visible and ends
when the clock is corrected; a wrong alarm pulls a link. The vote, the heartbeat's `latest_export_ms` and its source in the relay are deleted.
Nodes ignore that field if a sender still writes it. A node now logs a peer whose clock differs by over 5 s.

**Cost.** Two analyzers, or three with one down, lag by the error of a clock that is behind. In the simulated tests the watermark is reduced by
8 s for an error of 8 s, and after an outage of 300 s a batch with updates waits under 45 s and under 110 s for those errors. No record is lost.

**Wrong guess.** The bound was first stated as the error itself. On two real analyzers with one clock 60 s behind, `routes send` and 12 route changes a minute, the latest
window was 64 to 109 s old at eight readings 15 s apart (one run); all 22 windows were complete. A batch commits whole, so it waits for its newest change, and the next batch collects that long.
The bound is twice the error, which `liveFeedWithRouteChangesLagsByAtMostTwiceTheOffset` pins. An error of about a minute therefore misses the 120 s of P4.
`waveline_clock_offset_seconds` and its alert show a difference from 1 s on.

**Not built.** Committing the rest of a reduced watermark once the clocks reach it, for a feed that has ended. If the feed's clock was the wrong
one, that rest vouches for a time that the feed never saw. The feed must repeat its watermark instead.

**The planted bug** `future-route-watermark` had stopped failing the simulation because it removed one of two checks, and the comparison with
the peers' clocks still refused the watermark. It now widens the limit that both use.
