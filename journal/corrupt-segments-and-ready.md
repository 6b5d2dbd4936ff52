# A node with corrupt segment files is ready

Found by an independent model that checked a recorded history of nine analyzers.

**Symptom.** With erasure coding, one node down and two with corrupt segment files, every running node was ready. Replacing the next disk lost the records of 4 of 6 windows (C8, C17, O8).

**Cause**, from the code. A start stops reading at the first invalid header, as for a torn tail, and records no loss.

**Not fixed.** No fix was tried, and no test shows it. Distinguishing the two needs a stored synced length, or the peers' lists of segments.
