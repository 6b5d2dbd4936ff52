# export-2: a domain without records on a shared counter halved the coverage

Found by an independent model testing the fixes of coverage. The fix of relay-9 caused it, and no release had it.

**Symptom.** A second sFlow sub-agent sent only counter samples, or a second IPFIX domain only templates, once a second and numbered by the same counter. Nothing
was lost, and coverage was 0.50.

**Cause.** The gaps of a stream without records had begun to count as loss, and these two streams were not joined with their siblings. Sub-agents of sFlow were
never joined, because their runs once removed duplicates. An IPFIX template repeats a number inside its sibling's run, which looked like an overlap.

**Fix.** Sub-agents are joined like other domains, which also ends ingest-6. Their sample gaps are then ignored, since they count the siblings' datagrams as missed.
A run ends at each number of a stream without records, so that the two streams fit together.

**Test.** `TrueCoverageTest.statusIsRightWithAVariantOfTheExporters`, with `RECORDLESS_DOMAIN` and `SHARED_COUNTER`, with and without loss.

**Cost.** The lost datagrams of sub-agents on a shared counter are taken to have the size of the delivered ones.
