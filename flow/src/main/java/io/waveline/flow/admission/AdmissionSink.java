package io.waveline.flow.admission;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowMessage;

/** Receives exactly one message or one refusal for each datagram. */
public interface AdmissionSink {
  /**
   * Receives an admitted message, which is valid only during the call. Duplicates are not removed.
   * A message whose template never arrived has {@link FlowMessage#getUndecodedBytes undecoded
   * bytes}; it is forwarded so that it counts against coverage.
   */
  void onMessage(FlowMessage message);

  default void onRefusal(Refusal refusal) {}

  /**
   * Receives the description of content that is not interpreted, in a new template or in a
   * datagram.
   */
  default void onWarning(IpAddress exporter, String warning) {}
}
