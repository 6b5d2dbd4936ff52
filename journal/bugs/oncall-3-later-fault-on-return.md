# oncall-3: another link's fault made a repaired link `still_faulty`

Found by an independent model testing the FRR fabric.

The link returned while another rack's link to the same spine had an alarm.

**Cause.** The faults to leave out were fixed at the request. That suits the comparison of before and after, but a return is compared with healthy links.

**Fix.** A returned link's counts leave out every fault that is known in their window.

**Test.** `DrainObserverTest.verifiesAReturnWithoutTheFlowsOfALaterFault`.
