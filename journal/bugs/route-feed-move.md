# A switch that moves between route feeds has the wrong unknown spans

`RouteFeedMoveTest` reproduced three symptoms on a simulated cluster.

| Move | Wrong result |
| --- | --- |
| Out of an expired feed | The next window takes the switch's stale routes as known |
| Between two running feeds | The new feed's watermark confirms routes that this feed has never stated |
| Out of or into an expired feed | The export no longer gives the routing digest of a window that was published before the move |

**Cause.** The history does not record which feed a switch had at which time. `FeedOutages` holds spans by feed name.
`ViewCompiler` looks them up with the window's topology, and `HistoryExport` with the current one for all times.

**Options.** These come from reading the code; only the last was built.

| Option | Assessment |
| --- | --- |
| Expand an expiry to its switches when it is logged | It misses a move between running feeds, and one into a feed that has already expired |
| Combine the spans of the previous and present topology in a view | It holds for one window only, and the export cannot reproduce it |
| Log an `UNKNOWN` mark for each moved switch | Only a snapshot ends it. A feed of plain lines sends none, and the new feed may have sent its own before a scheduled move. It also marks a switch whose writer serves both regions |
| Record each switch's feed over time in the history, and the feed of each batch | It covers all three symptoms, and is the fix, in `FeedAssignments` |

**Requirements of that fix.**

- A move takes effect after the routing watermark, like an update, so that published views stay the same. A scheduled topology can be replaced before it takes effect.
- The switch is unknown from the move until a writer of its new feed has stated its table. A writer of both feeds, or of the whole fabric, has already done so.
- Views and the export read the same spans by switch, without a topology.
- A replayed `SetTopology` of a release must add no route entry, because `CompactRoutes` refers to entries by count. We expected that to need a new command with the list of moves.
  Instead the entry names the two topologies, and is added only from analysis version 10 on. Writers are recorded from the same version, so a node that replays a
  release's log agrees with one that loads its snapshot.
