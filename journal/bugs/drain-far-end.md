# drain-far-end: a drain was called safe although it filled the links at the other end

**Found by** a model that fixed W70.

**Cause.** The moved traffic was followed only upward. It also arrives over other links, which can be slower or fuller than those that it leaves by.

**Fix.** `FarEndLoad` follows it down from every switch above the link, in both directions. Each switch divides it like the present load of its other downlinks.
The switch behind the drained link loses as much, so links that the traffic crossed before are not charged again.

**Rejected.** The bound in which all of the traffic takes each far link would let any busy rack forbid every drain. For the same reason shares under a twentieth are not followed.

**Cost and limit.** The estimate errs upward at each tier, so some harmless drains are refused. It is no traffic matrix: flows that all go to one rack among many equally loaded ones are spread over all.

**Tests.** `DrainSafetyTest.refusesADrainThatFillsTheLinksAtTheFarEnd` and `addsOnlyTheMovedTrafficAtTheFarEnd`.
