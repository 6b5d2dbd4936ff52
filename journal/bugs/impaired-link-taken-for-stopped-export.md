# `doctor` blamed the export for a faulty link's few flows

Found by an independent model testing export variants.

**Symptom.** A host link at 2% of its rate had an advisory, and `doctor` failed with `stopped_records` for it on a healthy NetFlow v5 export.

**Cause.** The host started 5 flows a window instead of 60, which is under the tenth that counts as stopped. The protocol played no part.

**Fix.** A host link with an open alarm or advisory is monitored while both directions have records and its switch's records have not stopped.

**Limit.** The link is still listed until the advisory is raised, and in a window in which a direction has no record at all.

**Cost.** Not measured.

**Test.** `UnmonitoredLinksTest.doesNotBlameTheExportForTheFewFlowsOfAnImpairedLink`.
