# operator-5: `topology export` crashed on a `vtep_address` and emptied devices.csv

**Found by** an independent model testing the operator's tools.

**Cause.** The header had the column and the rows did not. The command also wrote straight into the user's files.

**Fix.** The rows have the field. `PartialFile` writes both files beside their targets, and replaces the targets once both are complete. `backup` shares that class.

**Cost.** Two file syncs and two directory syncs for each export.

**Tests.** `TopologyTest.keepsVtepAddresses` and `failedExportLeavesTheExistingFiles`.
