/**
 * The division of a window's step into partitions. The {@link
 * io.waveline.detector.partition.PartitionLayout} depends only on the topology. A {@link
 * io.waveline.detector.partition.Partition} owns the state of some links or exporters, and
 * exchanges only encoded messages with the localizer, so its placement cannot change a verdict.
 */
package io.waveline.detector.partition;
