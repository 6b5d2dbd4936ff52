# W72: a muted link was `healthy`

Found by independent models testing the API and the console. After `supersede`, a link that still dropped half of its flows was
`healthy`, as were its host and switch. It counted as monitored, and as a remaining link in a sibling's drain advice.

`FabricHealth` and `Monitoring` read only the open alarms. The snapshot now has the muted ones, read in the same query. Such a link
is `suspect`, is impaired for drain advice, and has the routine monitoring cause `muted_links`. It is not `alarm`, which means that one
is open. An alarm that an earlier release closed without a mute is recognized by the verdict's explanation, for the state and the
advice only. The fix has no cost.

Tests: `PresentStateTest.reportsAMutedLinkAsFaultyAndUnmonitored`, `FabricHealthTest`, `ConsoleTest`.
