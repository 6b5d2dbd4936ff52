package io.waveline.detector.observation;

import io.waveline.detector.partition.LinkRange;
import io.waveline.window.checkpoint.Checkpoint;

/** A computation over all links of one link partition, which runs in the evidence round. */
public interface LinkPass {
  /** Returns the encoded reply to {@code request}. {@code view} has the rows of {@code links}. */
  byte[] runPass(byte[] request, LinkView view, LinkRange links);

  /** Writes the state of {@code pod}, which must not depend on the partition's other pods. */
  void writeTo(Checkpoint podCheckpoint, LinkRange pod);
}
