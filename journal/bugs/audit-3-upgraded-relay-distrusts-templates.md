# audit-3: an upgraded relay decoded nothing for a switch whose records always have a defect

Found by an independent model reviewing the history of the tests.

**Symptom.** A switch exported 0 packets in every record. After its relay was upgraded from a09a53a7, 0 of 400 records counted.

**Cause.** `SessionTable.restore` skipped the usual defects of versions 3 and 4, so the first records seemed to contradict the saved template.

**Fix.** The defects of each definition are converted. If the file has none, as before version 3, or has those of single exporters, no restored template is
inspected for impossible values.

**Test.** `ReleasedTemplatesTest`, with the bytes of versions 2, 3 and 4.

**Cost.** In those two cases, a template that changes during the upgrade is noticed only by its length.
