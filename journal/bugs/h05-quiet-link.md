# detector H5: a quiet link counted as monitored for minutes without a record

Listed by an independent model after reading the journal.

**Cause.** With a few records a window, no window shows that they have stopped, and the baseline needs minutes to fall below 10 records a minute.

**Fix.** A link without any record for 45 to 60 s is `uncovered_links` until its next one. That cause is routine and true of an ordinary pause too, which `stopped_records` would not be.
Where only a sample of the records is traced, links between switches are exempt.

**Cost.** Version 3 of the section `stopped_links`, with two more bits for each link.

**Test.** `UnmonitoredLinksTest.reportsAQuietLinkWhoseRecordsStop`.
