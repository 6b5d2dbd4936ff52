# heavy-loss: switches that had always lost most datagrams left windows complete

**Found by** a model that ran further seeds of `TrueCoverageTest`.

**Symptom.** Two or three of 16 switches lost 80% to 97% of their datagrams at random, from the start. In 15 of 300 such scenarios a window had the wrong status, such as 0.98 at
a true 0.88.

**Cause.** Hardly any two datagrams were consecutive, so the numbering was learned by chance. NetFlow v9 was taken to count records, which made each lost datagram one record. And a
window whose few gaps had a mean of over 24 messages was taken for numbers with another unit, and its gaps did not count at all.

**Fix.** An overlap refutes a rule that counts records, and now outweighs ten of its matches in later windows too. One small gap in a window shows loss, and so does an earlier step of 1, unless the mean gap is clearly larger ([recount-3](recount-3-irregular-numbers-count-as-loss.md)).

**Second fix.** Five of 900 such scenarios still had a complete window at a true 0.86 to 0.89, for three reasons.

| Cause | Fix |
| --- | --- |
| Two chance matches made NetFlow v9 count records | That rule must match a fifth of the recent pairs of datagrams |
| A few large gaps passed for irregular numbers | Gaps count if their sum is at most four times the records of the average stream |
| The few delivered datagrams were small by chance | If over four are lost for each one that arrives, their size is drawn toward the fabric's mean |

None of those 900 has a wrong status now.

**Undecidable.** A switch that loses nearly everything, and is far busier than all others, delivers the same numbers as one with [random steps](recount-3-irregular-numbers-count-as-loss.md).
Its gaps do not count, and `doctor` names it.

**Test.** `TrueCoverageTest.statusIsRightWithHeavyLossFromTheStart`, `statusIsRightIfNoTwoDatagramsHaveEverBeenConsecutive`, and seed 30,837 of the scenarios that once failed.

**Cost.** An exporter whose numbers follow no rule has its gaps counted as loss in more windows, above all if it is quiet. A NetFlow v9 switch that numbers records and loses over 80% has its loss overstated.

Drawing the size toward the fabric's mean caused [windows-1](windows-1-heavy-loss-of-quiet-switches.md). The stream's own recent mean has replaced it.
