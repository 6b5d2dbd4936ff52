package io.waveline.detector.partition;

/**
 * A worker's summary, or a merged one, divided by destination.
 *
 * @param localizer the part for the localizer
 */
@SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
public record SummaryParts(byte[] localizer, PartitionMessages partitions) {}
