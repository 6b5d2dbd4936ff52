# A slow service closed the alarm of a link that was still faulty

**Found** by an independent model that tested the fix of W63. Six host links had lasting faults, and then each host's main service became 20 times slower. Three alarms ended as `relocalized`.

**Cause.** A review was lost whenever the service fitted all flows better than a fault did. A strong service outweighs a weak fault, and nothing checked that the other ports were healthy.

**Fix.** An alarm keeps the harm with which its fault first won. A review is lost only if the other ports' flows refute that harm at odds of 400, and show no other fault (`RepairEvidence`).
The absence of a fault in those flows would not be enough: they can be too few, or too small to show a ceiling.

**Cost.** The checkpoint has the harm of each alarm. A repaired link's alarm stays open beside a slow service if the other ports have too few flows, or if the alarm has no harm: one
from port counters, deficits or an older release gets it only when the fault wins a review.

**Test.** `AlarmReviewTest`.
