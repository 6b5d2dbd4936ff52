# A mute that ended in a gap raised an alarm on a repaired link

Found by an independent model testing restores. A link was muted, backed up and repaired. After a restore it got an alarm in the first window, and recovered 85 s later.

Cause: the first complete window after the mute's end raised the alarm, although the detector had seen no window in which the link could recover.

Fix: a mute's last two minutes pass only in complete windows. That applies from analysis version 5, so that earlier log entries replay as before.

Cost: a link that is still faulty gets its alarm up to two minutes after such a gap.

Test: `ClusterStateTest.endsAMuteOnlyAfterTwoMinutesOfCompleteWindows`.
