package io.waveline.window.verdict;

/**
 * The work of one stage of a window's analysis.
 *
 * @param operationCount at most {@code maxOperationCount}
 * @param deferredCount the tasks, such as links or comparisons, that the stage left to later
 *     windows or ran on fewer flows
 */
public record StageWork(
    String stage, long operationCount, long maxOperationCount, int deferredCount) {}
