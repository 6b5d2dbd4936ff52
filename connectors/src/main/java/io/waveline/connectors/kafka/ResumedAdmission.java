package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;

/**
 * An {@link Admission} that continues from a {@link ResumePoint}, and gives saved templates no
 * datagram from long before they were saved.
 */
final class ResumedAdmission {
  /** Less than the age at which a decoder takes an earlier message for a restart of its switch. */
  private static final long OVERLAP_US = 5_000_000;

  private final AdmissionSettings settings;
  private final AdmissionSink sink;
  private Admission admission;
  private LaterTemplates laterTemplates;

  /** Earlier datagrams have a final status, or are late. */
  private long minCaptureUs;

  ResumedAdmission(AdmissionSettings settings, AdmissionSink sink, ResumePoint start) {
    this.settings = settings;
    this.sink = sink;
    admission = createAdmission(start.templates());
    laterTemplates = start.laterTemplates();
    minCaptureUs = start.releasedUs() - OVERLAP_US;
  }

  /** The result changes at {@link #restart}, and may change at {@link #acceptDatagram}. */
  Admission getCurrent() {
    return admission;
  }

  LaterTemplates getLaterTemplates() {
    return laterTemplates;
  }

  /** Returns false if {@code datagram} is too late to be decoded. */
  boolean acceptDatagram(Datagram datagram) {
    if (datagram.captureTimeUs < minCaptureUs) {
      return false;
    }
    if (laterTemplates.isPresent() && datagram.captureTimeUs >= laterTemplates.fromUs()) {
      admission.finish();
      admission = createAdmission(laterTemplates.templates());
      minCaptureUs = laterTemplates.fromUs() - OVERLAP_US;
      laterTemplates = LaterTemplates.NONE;
    }
    admission.accept(datagram);
    return true;
  }

  /** Checks the templates as after a restart of the process. */
  void restart() {
    admission.finish();
    admission = createAdmission(admission.saveTemplates());
  }

  private Admission createAdmission(byte[] templates) {
    Admission created = new Admission(settings, sink);
    if (templates.length > 0) {
      created.restoreTemplates(templates);
    }
    return created;
  }
}
