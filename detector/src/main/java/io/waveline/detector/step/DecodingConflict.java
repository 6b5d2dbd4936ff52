package io.waveline.detector.step;

import io.waveline.flow.FlowMessage;

/**
 * Two copies of one message that {@link FlowMessage#conflictsWith conflict}, so that neither
 * counts.
 */
record DecodingConflict(FlowMessage leastCopy, FlowMessage otherCopy) {
  /** The arguments may be reused flyweights. */
  static DecodingConflict of(FlowMessage leastCopy, FlowMessage otherCopy) {
    return new DecodingConflict(
        new FlowMessage().wrap(leastCopy.getData(), leastCopy.getOffset()),
        new FlowMessage().wrap(otherCopy.getData(), otherCopy.getOffset()));
  }

  /** Depends only on the least copy, and so not on the order of arrival. */
  FlowMessage createUndecodedCopy() {
    return leastCopy.copyWithoutRecords(
        leastCopy.getUndecodedBytes()
            + FlowMessage.UNDECODED_RECORD_BYTES * Math.max(1, leastCopy.getRecordCount()));
  }
}
