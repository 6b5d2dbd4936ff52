# second-held-out: three of ten new kinds of event raise many false alarms

**Found by** a model that wrote ten further kinds of event without reading or running the detector. They were run once, with analysis version 15.

**How it showed.** 300 events raised 64 false alarms, which is about 170 a week. 35 followed `premature_advertisement`, 19 `neighbor_resolution_failure` and 8 `wan_reroute`. The other two count for `ecn_misconfiguration`, but were raised together with those of a `premature_advertisement`.

**Cause.** Not traced. Each event gives the flows of particular links the harm of a fault: a switch drops what it should send to some children, a rack switch drops what it should send to some hosts for seconds at a time, or the links between two regions gain a delay.

**Fix.** None was tried, so that the published figure is of a detector that has not seen these kinds. The lead is that most of these alarms come in groups at one switch, with a common onset or cause.

**Tests.** `neighbor-resolution.yaml`, `premature-advertisement.yaml` and `wan-reroute.yaml` each have a run in `known-failures.txt`. Of three seeds, they raised a false alarm in three, one and one.
