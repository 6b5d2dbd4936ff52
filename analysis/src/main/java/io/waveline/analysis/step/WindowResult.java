package io.waveline.analysis.step;

import io.waveline.analysis.verdict.Verdict;

/**
 * The output of one step.
 *
 * @param checkpoint the uncompressed input of the next window's {@link Localizer}
 */
public record WindowResult(Verdict verdict, byte[] checkpoint, RejectedMessages rejected) {}
