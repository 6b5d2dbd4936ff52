# `routes derive --live` begins with snapshots

## Problem

A restart read the cluster's routes, searched for a time at which they agreed with the events, and derived bursts event by event to find
prefixes to withdraw. The watermark depended on gaps of 10 ms between events, and a future event on what followed it.

## Choice

- Snapshots replace whatever an earlier run left, so the feed needs no cluster.
- A thread reads events apart from their derivation. A watermark waits only while the input has unparsed bytes, which the operating system reports.
- An event takes effect at its stated time. If times and line order contradict each other, the link's two switches are unknown.

## Rejected

| Option | Reason |
| --- | --- |
| Date the snapshots at the start | Every restart would leave an unknown span. The feed derives the latest 500,000 / switches groups instead, which is all of them on a small fabric |
| Wait some seconds for a slow source's first event | An empty file looks the same, so any time is a guess. Late events get a warning |
| Let line order, or time, decide a contradiction | A wrong future time and a very late line give the same input after a restart, and need opposite answers |
| Make every switch unknown whose table depends on the doubtful link | For a rack uplink that is every rack, so one bad line would blind the fabric. Only the entries that depend on the link are unknown (bugs/known-17-doubtful-link.md) |
