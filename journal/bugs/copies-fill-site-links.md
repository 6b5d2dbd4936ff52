# copies-fill-site-links: copies across zones kept results behind on limited links

**Found by** a model [reviewing changed tests](review-of-tests-changed-for-version-13.md). It is a cost of fixing [known-4](known-4-zone-loss.md).
**Fixed for links that can carry the copies. Open for those that cannot.**

**Symptom.** After an outage, the cluster never caught up and acknowledged almost nothing, even where messages and copies together needed only two thirds of the links.

**Cause.** It was a congestion collapse. Each node had eight segments under way, any number of repeated batches, and eight fetches of its catch-up. All had fixed timeouts,
which assume 2 MB/s for each connection. A copy that timed out was sent again, to another holder. Senders repeated each batch that had no answer 10 s after its commit.

**Fix.** Timeouts follow the measured time of a copy to another zone. The number of segments under way starts at one, and returns to one while that time is long. Overdue windows
go before copies, within the existing bound on memory. Owners repeat their receipts, so senders do not repeat their batches.

**Measured** in the simulation: nine analyzers in three sites, links of 0.4 MB/s, a load of 0.27 MB/s on each with its copies, and an outage of 100 s. The senders stop at 64 MiB.
The figures are of 230 s after the restart, when 70 windows had been sent.

| Drops | Before, seeds 1 and 2: unpublished, acknowledged | After, seeds 1 to 4 |
| --- | --- | --- |
| None | 5 and 13, 11 to 15 | 0, 59 to 64 |
| 10% | 6, 10 to 13 | 0, 54 to 56 |
| 30% | 11, 17 to 21 | 0 to 2, 35 to 42 |

Without the deferral of copies, 57 to 67 windows were acknowledged, but 3 were unpublished at 30% drops. It was not run on real processes with limited links.

**Failed attempt.** Copies also waited while pings showed congestion, and for 20 s after an election. The load of the remaining test then still had 0 to 18 unpublished windows,
and a healthy cluster would have delayed its acknowledgements after every election.

**No fix is possible for links that cannot carry the copies.** A record survives the loss of its zone only if all its bytes have left that zone. That is at least half of the zone's
records on each of its two links. The test's senders put 0.16 MB/s on a link, and that minimum adds 0.24 MB/s, which leaves nothing of 0.4 MB/s for the backlog. Three copies in three zones add 0.48 MB/s.
The cluster must then leave records uncounted, or count records that a zone's loss destroys. By default it skips windows, and `copies_across_zones: false` selects the other.
With live senders and that load, results stayed at most 100 s behind at 10% drops in two runs of 500 s, and about half of the windows were skipped.
At 30% drops they fell 300 s or more behind, before and after the fix, because members keep timing out (known-32).

**Cost.** On slow links, acknowledgements come later, and a sender whose buffer fills meanwhile pauses for up to 5 s before copies resume. After a start, the first seven segments are not all stored at once.

**Tests.** `SaturatedSiteLinksTest.publishesAndAcknowledgesABacklogIfTheLinksCanCarryTheCopies` failed before. `publishesABacklogWithTheDefaultCopyPolicy` is still expected to fail.
