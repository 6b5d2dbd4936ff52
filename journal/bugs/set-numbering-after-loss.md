# One lost datagram hid that an exporter numbers sets (detector C4)

**Found by** an independent model testing the fix of detector C4. With 1% of the datagrams lost, coverage was 0.91 to 0.95.

**Cause.** A single step that happened to equal a number of records discarded all evidence for sets.

**Fix.** The two rules that count records each compete with sets over many steps.

**Cost.** No format changes. Speed was not measured.

**Test.** `SetNumberingTest`.
