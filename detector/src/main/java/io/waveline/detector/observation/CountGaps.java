package io.waveline.detector.observation;

import io.waveline.detector.exporters.SliceLatencies;

/**
 * The traffic that one window's counts lack or show late, by switch or for the fabric. It derives
 * from the exporter partitions' replies, the routes and the count round's statistics.
 */
public record CountGaps(
    LocalCoverage coverage,
    UnknownRoutes unknownRoutes,
    OutsideFlows outsideFlows,
    MaintainedFlows maintainedFlows,
    SilentRacks silentRacks,
    SliceLatencies sliceLatencies) {}
