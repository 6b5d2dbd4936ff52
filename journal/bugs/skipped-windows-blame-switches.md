# skipped-windows-blame-switches: every switch was silent in a skipped window

**Found by** an independent model testing the operator's tools.

**How it showed.** A switch had "sent no flow records for 160 s", while its relay held its records of that period.

**Cause.** A skipped or failed window is analyzed without its messages, and the states of devices, the Health page and `doctor` used its report on the exporters.

**Fix.** They ignore that report, and the reason names the skip. In the following minute, silence and the absence of findings count only from the end of that window. A switch is `silent` once that exceeds an active timeout of 10 s, and `unknown` until then.

**Cost.** After a skip, a switch that has really stopped is `unknown` for two windows. The verdict itself keeps its report, so that it can be verified.

**Test.** `FabricHealthTest.countsNoSkippedWindowAsSilence` and `ConsoleStatementsTest.blamesNoExporterForASkippedWindow`.
