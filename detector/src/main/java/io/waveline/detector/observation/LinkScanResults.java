package io.waveline.detector.observation;

import java.util.BitSet;
import java.util.Map;

/**
 * What the link partitions have found in their passes over all links. Inference reads it without
 * the rows of these links.
 *
 * @param youngLinks those whose baselines are too new to be frozen
 * @param floodedLinks see {@link Incasts#findFloodedLinks}
 * @param fullDirectedLinks those whose load has risen far enough for a queue, and the core links
 *     that a surge fills
 * @param droppedDirectedLinks those that have lost most of their records
 * @param hostRecordCount the records that all hosts have sent
 */
public record LinkScanResults(
    BitSet youngLinks,
    Map<Integer, Double> floodedLinks,
    BitSet fullDirectedLinks,
    BitSet droppedDirectedLinks,
    double hostRecordCount) {}
