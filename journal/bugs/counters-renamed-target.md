# counters-renamed-target: a renamed Prometheus target had no counters for a day

**Found by** an independent model reading recent fixes. A unit test reproduced it with a target that changed from an
address to a name with a domain.

**Cause.** The fix of connectors-10 remembered every target for a day, and took the former name for another device.

**Fix.** Another target conflicts only while Prometheus lists it, or if it was scraped after this one first appeared.

**Cost.** The new name waits until Prometheus marks the former series stale. If both were scraped side by side, the
connector still needs a day or a restart, which its warning says. Another site's target that first appears after the
right one has stopped is accepted, as is one that was always the only match.

**Test.** `CounterPollerTest.followsARenamedTargetOnceTheFormerIsNoLongerListed` and
`omitsAnotherSitesTargetThatAppearedWhileTheDeviceWasScraped`.
