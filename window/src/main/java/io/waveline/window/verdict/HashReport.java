package io.waveline.window.verdict;

import java.util.List;

/**
 * What has been learned about the hashes that the inventory does not state. A <em>label</em> is a
 * reported interface that shows which member a switch selected from an ECMP group or a bundle.
 *
 * @param switchCount the switches with a label in the last hour
 * @param learnedSwitchCount those with a learned hash for at least one group
 * @param labelCount the window's labels that were examined
 * @param confirmedCount those that a learned hash predicted correctly
 * @param contradictedCount those that it predicted wrongly
 * @param families the most common learned hashes
 * @param unlearnedSwitches examples of the switches without a learned hash
 */
public record HashReport(
    int switchCount,
    int learnedSwitchCount,
    long labelCount,
    long confirmedCount,
    long contradictedCount,
    List<Family> families,
    List<String> unlearnedSwitches) {
  /** {@code example} is the name of one of the switches. */
  public record Family(String hash, int switchCount, String example) {}
}
