package io.waveline.detector.step;

import io.waveline.window.verdict.Verdict;

/**
 * The output of one step.
 *
 * @param checkpoint the uncompressed input of the next window's {@link InProcessStep}
 */
public record WindowResult(Verdict verdict, byte[] checkpoint, RejectedMessages rejected) {}
