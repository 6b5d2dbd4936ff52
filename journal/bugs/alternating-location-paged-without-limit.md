# alternating-location-paged-without-limit: one fault paged repeatedly, and could make the checkpoint unreadable

**Found by** a model that reviewed the revisions of an advisory, and then saw it in 1 of 12 runs with several faults and failing switches.

**How it showed.** The location of a delay alternated between its link and a set of links. The advisory was raised as a confirmed `link_set`, replaced by an unconfirmed
`suspected_fault`, and so on, with a new id each time. Each publication triples `requiredRepeatCount`, so the 19th overflows it. In a unit test, the checkpoint then could not be decoded.

**Cause.** A `suspected_fault` always skipped the backoff between revisions. Since a confirmation skips it too, neither direction of the cycle waited.

**Fix.** An unconfirmed `suspected_fault` replaces a confirmed advisory only if one of the two subjects has outlasted the backoff. Every cycle now contains a wait that triples, which
also bounds the count. A first version always made the unconfirmed subject wait, and so delayed the naming of a link whose set had been stable for ten minutes.

**Test.** `AdvisoryRevisionTest`.
