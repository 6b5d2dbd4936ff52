package io.waveline.detector;

import io.waveline.detector.links.PrepareReply;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.Optional;

/**
 * What is known before a window is counted.
 *
 * @param slowHostLinks those whose baselines show a chronically slow host
 * @param firstQuery the encoded {@link CountQuery} of this window
 * @param nextModel that of the next window, if it does not depend on this one
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record PreparedWindow(
    PrepareReply links, BitSet slowHostLinks, byte[] firstQuery, Optional<byte[]> nextModel) {

  /** The encoded {@link CountQuery} of the next window, with a lag of two windows. */
  static final Section NEXT_MODEL = new Section("next_model", AnalysisSettings.ANALYSIS_VERSION);

  /** Returns the links of the hosts that their baselines or their offsets show as slow. */
  BitSet listSlowHostLinks() {
    BitSet allLinks = (BitSet) slowHostLinks.clone();
    allLinks.or(links.slowOffsetLinks());
    return allLinks;
  }

  void writeTo(Checkpoint checkpoint) {
    nextModel.ifPresent(
        encoded -> checkpoint.writeSection(NEXT_MODEL, writer -> writer.writeBytes(encoded)));
  }
}
