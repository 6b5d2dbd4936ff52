# NetFlow v9 numbers that count biflows made every window incomplete

**Found by** an independent model testing coverage.

**Symptom.** Switches whose numbers count flows of one or two records had a coverage down to 0.19 without loss.

**Cause.** Their messages overlap if the numbers count records, which refutes that rule. Each step then counted as lost datagrams.

**Fix.** `BiflowSteps` learns whether the steps lie between half and all of a message's size, and change with it. The steps of loss do not. Overlaps then refute nothing. If no rule fits, the
steps are no loss, and `doctor` reports the switch under `irregular_sequence_numbers`.

Evidence that could not fall below 0 let heavy random loss fit by chance in 2 of 1,500 scenarios, so steps that do not fit leave a deficit.

**Undecidable.** A switch whose datagrams always have 14 biflows delivers the numbers of one that loses 13 of 14 datagrams, as in [export-3](export-3-irregular-numbers-stop-alarms.md). That counts as loss.
So do the steps of a switch whose datagrams often have one biflow, since those look consecutive.

**Test.** `TrueCoverageTest.statusIsRightWithAVariantOfTheExporters`, with `NUMBERS_COUNT_BIFLOWS` and `NUMBERS_COUNT_SOME_BIFLOWS`.

**Cost.** Two bytes for each stream in the checkpoint.
