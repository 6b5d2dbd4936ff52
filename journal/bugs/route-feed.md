# Wrong routes from guesses about the feed

The designs are in `decisions/route-feed-statements.md` and `decisions/live-derivation.md`.

| Id | Cause | Fix | Test |
| --- | --- | --- | --- |
| changes-taken-for-tables | Full tables were inferred from the share of repeated routes | Restored entries are unknown until stated | `UnknownRoutesTest.plainLinesNeither...` |
| split-large-burst, redundant-feed-burst | Prefixes of a partial state had no withdrawal | Snapshots at a takeover | `LinkEventBurstTest.successorWithdraws...` |
| pending-tied-route | Two feeds' lines with one time were merged | One writer; a reset drops pending lines | `LiveDerivationTest.newRunHas...` |
| ambiguous-route-repeat | A repeat had the bytes of a new change | Numbers; a route older than a discarded withdrawal is unknown | `RouteLogTest.commitsEachNumbered...`, `RouteRetentionTest.routeThatMayRepeat...` |
| future-link-event | The feed guessed which time was wrong | Unknown switches | `LiveDerivationTest.feedContinuesAfter...` |
| late-event-stream | Dense events were taken for a backlog | Only unread input delays the watermark | `LiveDerivationTest.lateEventsWithoutGaps...` |
| N5 | The cluster read routes without a topology | `RouteValidator` in both places | `RouteApiTest`, `RouteRequestsTest` |
| N6 | Only `routes check` tested for an empty file | The parser does, at the end of any input | `RouteFeedTest.everyWayOfReading...` |
| flapping-uplink-routes | Changes stayed for an hour, in case the lookback was raised | Above 250,000 changes, a compaction keeps only the present lookback | `RouteChurnTest` |

The bound of a trimmed history is replicated state, because a window with a raised lookback must see the same routes on every node.
Trimming always was rejected: any raise of the lookback would then give other digests than `analyze`.

A node that replays a released log applies its batches by today's rules, while another loads the released snapshot that followed them.
The two could differ, so a replica reloads after each compaction of a released format.

A run of the real command found that the new `--live` failed with "Stream Closed" at the end of a file: the JSON parser closes its
stream, and the tests had used byte arrays, which stay readable. `LiveDerivationTest.endsWithItsFile` uses a file.
