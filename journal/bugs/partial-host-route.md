# partial-host-route: A route to a part of a host's prefix applied to the whole prefix

**Found** by reading the code, as a remark of known-17.

**Symptom.** A host had 10.8.0.0/24, and a switch had a route to 10.8.0.0/28 over one uplink. Flows to 10.8.0.40 were traced over that uplink alone.

**Cause.** The finest destination class was one address range of a host.

**Fix.** If routes differ within such a class, `ViewCompiler` divides the hosts' ranges at the prefixes of the view's routes. A lookup in a divided
range searches its classes. A route with the same next hops as the enclosing one divides nothing.

**Test.** `BundledTracingTest.appliesARouteToAPartOfAHostsPrefixOnlyToThatPart`, and `followsTheLongestMatchWithinTheHostsPrefixes`, which compares
both tracers with the longest match while routes are added. It was not tried on real processes.

**Cost.** A view with a new dividing route compiles the tables of all switches again. That time was not measured.
