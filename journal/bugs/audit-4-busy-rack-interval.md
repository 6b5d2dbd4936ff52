# audit-4: an understated packet sampling interval was not doubted on a rack that is busy from the start

Found by an independent model reviewing the history of the tests.

**Symptom.** The inventory stated 100 instead of 1,000 for a rack with bulk flows, and `doctor` reported nothing. Its load was taken as a tenth of the true one.

**Cause.** Beside packet sampling, a doubt began only below half of the median load. See [the earlier attempt](understated-busy-rack.md).

**Fix.** If a fifth of the records have one packet, at the rack and at its peers, their sampling misses many flows, and a far shorter interval would give more
records. A rack with at most 1.5 times the peers' records is then doubted at any possible load.

**Failed.** The mean size of the peers' records passed the unit test but not the simulated capture, where a few large flows raise it to 10 kB. Dropping the
condition on the load would doubt correct racks beside peers that see every flow. Beside such peers the two situations have equal counts, and a busy rack is
still not doubted.

**Test.** `IntervalCheckTest.doubtsARackWithElephantsFromTheFirstWindow`, with its restored row.

**Cost.** A correct rack that samples at least eight times as often as its peers, and has few flows but a usual load, has an unknown load until
`sampling_verified` is set.
