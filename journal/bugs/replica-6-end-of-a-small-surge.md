# replica-6: the end of a twofold surge made a window without loss incomplete

**Found by** an independent model checking recorded histories.

**Symptom.** The rate of 32 racks doubled for 11 s and fell back in a window's last second. Coverage was 0.93 to 0.94 at a true 1.0.

**Cause.** A second that ends with a partly filled message is whole, but that rule needed ten other messages in the window. These racks had four to eight.

**Fix.** Three suffice if all have the same size, because the exporter then fills its messages. Excusing every fall to the earlier volume was rejected: it would hide a cut
whenever traffic has grown by a third.

**Undecidable.** For an exporter that fills all of its messages, such a fall equals a cut, and still counts as loss.

**Test.** `CoverageStatusTest.takesNoEndOfASmallSurgeInTheLastSecondForLoss`. The first reproduction passes with two seeds and three rates; its lowest coverage is 0.977.

**Cost.** None measured.
