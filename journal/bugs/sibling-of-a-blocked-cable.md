# An alarm named the sibling of a blocked cable

In 24 runs of the `redundancy` suite, 5 alarms named the healthy link of a host whose other link dropped everything that the host sent.

The flows that the host sent into the faulty cable never reached an exporter, so that cable had no slow record of its own. Its sibling had some,
because their ACKs used either cable. The comparison took the absence of slow records for health. Maintenance had the same effect,
since it removed a cable's slow records before the comparison.

`CableComparison` now counts the records that a cable lacks against its baseline as stalled, unless its siblings gained them. `CableScan` runs before
maintenance discards scores. `RedundantCablesTest` has both cases.
