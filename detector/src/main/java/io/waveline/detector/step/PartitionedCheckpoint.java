package io.waveline.detector.step;

import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;

/**
 * The state between two windows, divided by owner.
 *
 * @param exporters one checkpoint for each exporter partition
 * @param pods one checkpoint for each pod of the link partitions
 */
public record PartitionedCheckpoint(
    Checkpoint localizer, List<Checkpoint> exporters, List<Checkpoint> pods) {}
