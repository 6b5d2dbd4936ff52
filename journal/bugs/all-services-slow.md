# Detector A7: slow services explained a link on which no port stayed fast

**Found** by an independent model with its own generator. Reproduced with three ports that become 3, 10 and 50 times slower: the link got nothing.

**Cause.** No single factor fits such flows. A uniform slowdown was rejected if a service opposed the best single harm, or if slow services fitted decisively better, although neither shows a fast service.

**Fix.** Neither test rejects it if two or more ports are slow, and 95% of a direction's flows are of services with a fitted factor of at least 1.5 (`ServiceFactors`).
Blocked flows are exempt, since closed ports and scans are far more common than faults.

**Cost.** Services that become slow together get an advisory if they have all flows of a direction. One slow service among fast ones is still reported as that service.

**Test.** `UniformSlowdownTest.namesTheLink`, with a different factor on each port.
