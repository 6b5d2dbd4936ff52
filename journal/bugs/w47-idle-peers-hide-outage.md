# W47: idle switches hid the outage of busy ones

Found by an independent model testing exporters. With a region's busy racks lost and its idle ones sending templates, windows with 67% of their records were complete.

Cause: a message without records made its exporter a peer of volume 0, so the silent ones were expected to send nothing.

Fix: only messages with flow records count as activity and volume, in every format. Exporters with a long sequence gap are no peers either. After an idle period, an exporter's
first volume replaces its old one, so that a rack with a record a minute does not look like a fall of the traffic at each of them.

Cost: none known. Test: `CoverageStatusTest.countsAnOutageWhileThePeersAreIdle`.
