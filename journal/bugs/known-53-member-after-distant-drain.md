# known-53: a distant drain got a healthy bundle member an advisory

**Found by** the run `sampled-real-fabric:400721`. A drain two hops away removed most of a bundle's traffic, and correlated hashes gave all the rest to one member. The silent member got `suspected_fault`.

**Cause.** A silence was compared with the routes for every link but a member, since routes select no member.

**Fix.** A member's silence without connection attempts is no fault if the routes have taken over half of its bundle's probes away.

**Test.** `SampledCablesTest.memberThatLosesTheTrafficOfOneDirectionToADistantDrainGetsNoAdvisory`. It replaces an expected failure that changed no route, and so had exactly the inputs of `silenceOfOneDirectionOfAMemberRaisesNoAlarm`, which demands the advisory.

**Cost.** A blackhole of a member that begins within the routing history of such a drain needs sampled connection attempts to be named.
