# A follower beside a cut-off leader answers for over 6 s

Found by an independent model that checked a recorded history of nine analyzers.

**Symptom.** It answered for 6.9 to 7.6 s in 3 of 3 runs (C5); two followers without the leader did for 5.5 to 5.8 s. No answer was wrong.

**Likely cause.** Its 6 s start only when the leader notices that it has lost the majority.

**Not fixed.** No fix was tried, and no test shows it.
