# A removal loses fragments while new disks wait

Found by an independent model that checked a recorded history of nine analyzers.

**Symptom.** With erasure coding, one node down and two new disks waiting for it, `members remove` of a live holder succeeded. 4 of 6 windows were then `not_retained` (C17, O8).

**Cause**, from the code. `CopyTracker` reports the waiting disks as complete, and `GroupReconciler` counts them as sources.

**Not fixed.** No fix was tried, and no test shows it. The removal of a live voter should be refused while a reachable member waits.
