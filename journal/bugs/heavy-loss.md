# heavy-loss: switches that had always lost most datagrams left windows complete

**Found by** a model that ran further seeds of `TrueCoverageTest`.

**Symptom.** Two or three of 16 switches lost 80% to 97% of their datagrams at random, from the start. In 15 of 300 such scenarios a window had the wrong status, such as 0.98 at
a true 0.88.

**Cause.** Hardly any two datagrams were consecutive, so the numbering was learned by chance. NetFlow v9 was taken to count records, which made each lost datagram one record. And a
window whose few gaps had a mean of over 24 messages was taken for numbers with another unit, and its gaps did not count at all.

**Fix.** An overlap refutes a rule that counts records, and now outweighs ten of its matches in later windows too. One small gap in a window shows loss, and so does an earlier step of 1, unless the mean gap is clearly larger ([recount-3](recount-3-irregular-numbers-count-as-loss.md)).

**What remains.** Four of 900 such scenarios still have a complete window at a true 0.86 to 0.89, all with 95% loss or more. Where no two NetFlow v9 datagrams have been consecutive,
the same bytes come from an exporter that numbers its records and loses a third as many. A window with four IPFIX messages and only large gaps is still taken for irregular numbers,
although earlier windows had small gaps; remembering those needs a further field for each stream, and was not tried.
`statusIsRightIfNoTwoDatagramsHaveEverBeenConsecutive` is expected to fail.

**Test.** `TrueCoverageTest.statusIsRightWithHeavyLossFromTheStart`, and seed 30,837 of the scenarios that once failed.

**Cost.** An exporter whose numbers follow no rule has its gaps counted as loss in more windows.
