# states-18: a quiet host's blackholed cable passes for drained

**Found by** an independent model testing the states of drains.

**How it showed.** At 10 records a second for each host, two cables that had dropped all that their hosts sent since before the request were `drained` before their shutdown, and stayed so after their return. A third alternated between `returned` and `drained`.

**Cause.** With under 8 records of the sibling, the records toward the host made the cable count as seen in service before the grant. Later windows with more records of the sibling then passed for a drain.

**Fix.** In part, by the fixes of states-4 and states-17. On that seed no drain is `drained` before its shutdown, and all 8 are `returned` within 40 s of the return. After 170 s, 6 are `still_faulty` and 2 `returned`; one of those was `drained` for 15 s in between.

**Still open.** Few records name the cable toward a quiet host, and a return needs three consecutive windows with one. At 5 records a second, 1 of 9 drains stayed `drained` for the remaining 330 s, and 3 fell back to `drained` for 15 to 55 s. None was `verified`. An independent run at 10 records a second left 2 of 8 `drained`. Blocked flows alone do not show a return, since a host that refuses connections has them too; that attempt is described in states-4.

**Cost.** The verification can begin before the detector has told the cable from its sibling. One of those 9 drains therefore ended `unverified`, and was `still_faulty` without the fix.

**Tests.** `DrainObserverTest.seesTheReturnOfAQuietHostsBlackhole` failed before the fix. `seesTheReturnOfABlackholeAtOneRecordASecond` is expected to fail.
