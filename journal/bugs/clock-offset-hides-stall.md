# The leader's clock hid a stall, or reported a false one

Found by an independent model checking recorded histories. With the leader's clock 600 s behind, receivers still had `ok` after 101 s
without a window. With it 120 s ahead, a healthy cluster was `none`. The status subtracted the localizer's `published_ms` from the
local wall clock.

`PublicationTracker` now measures a stall on the monotonic clock, from when the node applied the window. The lag needs a time of day,
which is the median of the node's clock and those of up to four peers. That costs each node four small requests for each window.

Tests: `PresentStateTest.noticesAStallAlthoughThePublishersClockIsAhead` and `reportsNoStallBecauseThePublishersClockIsBehind`.
