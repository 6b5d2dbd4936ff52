# W78: a mute that was set during a stall ended early

Found by an independent model testing the operator's tools. After 70 s without routes, a mute of one minute lasted 2 to 3 s, because
its duration was added to the end of the latest window.

`SupersedeAlarm` has a new trailing field, the mute's start: the median of the nodes' clocks, or 0 in a replay, whose windows do not
follow the clock. Entries without the field keep their effect.

Cost: that field in the control log. Speed was not measured.

Tests: `PresentStateTest.countsAMuteFromItsRequestWhileWindowsAreLate` and `countsAMuteInTheTimeOfAReplay`.
