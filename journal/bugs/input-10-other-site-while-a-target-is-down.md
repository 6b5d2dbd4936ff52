# input-10: another site's target was taken for a rename while the right one was down

**Found by** an independent model reading the counter connector, and reproduced with a real Prometheus.

**How it showed.** The scrapes of `leaf1.east.example.net` failed. `leaf1.west.example.net` then answered for the first time, and its errors raised an alarm on a healthy link of the eastern `leaf1`.

**Cause.** A target that first appeared after another's last sample counted as its new name.

**Fix.** A remembered target still competes while Prometheus has a series `up` of 0 for it. The device then has no counters, and a warning names both targets.

**Test.** `CounterPollerTest.omitsAnotherDomainThatAppearsWhileTheScrapesOfTheFirstFail`.

**Cost.** One more query in each poll while a remembered target is missing. Prometheus has no `up` for the switches behind a gNMI collector, so there only `labels` rules the other site out.
