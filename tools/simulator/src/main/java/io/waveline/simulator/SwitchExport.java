package io.waveline.simulator;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.flow.encoding.ExportFormat.Option;
import io.waveline.simulator.scenario.ExportVariant;
import io.waveline.simulator.scenario.SeededRandom;
import java.util.EnumSet;
import java.util.Set;

/** Applies the {@link ExportVariant}s of one switch to its format and its records. */
final class SwitchExport {
  private static final int ETHERNET_HEADER_BYTES = 14;
  private static final double IMPOSSIBLE_RECORD_SHARE = 0.002;

  private final Set<ExportVariant> variants;

  SwitchExport(Set<ExportVariant> variants) {
    this.variants = variants;
  }

  ExportFormat adaptFormat(ExportFormat format) {
    Set<Option> options = EnumSet.noneOf(Option.class);
    options.addAll(format.options());
    ExportProtocol protocol = format.protocol();
    ExportFormat.Sampling sampling = format.sampling();
    int resolutionUs = format.timeResolutionUs();
    for (ExportVariant variant : variants) {
      switch (variant) {
        case NETFLOW9 -> protocol = ExportProtocol.NETFLOW9;
        case PROXY -> {
          protocol = ExportProtocol.NETFLOW9;
          options.add(Option.CHANGING_PORT);
        }
        case EGRESS_METERING, BIDIRECTIONAL_METERING, ADDRESS_ORDER_DIRECTION ->
            options.add(Option.DIRECTION);
        case MESSAGE_SEQUENCE -> options.add(Option.MESSAGE_SEQUENCE);
        case INCLUSIVE_SEQUENCE -> options.add(Option.INCLUSIVE_SEQUENCE);
        case CONSTANT_SEQUENCE -> options.add(Option.CONSTANT_SEQUENCE);
        case TEMPLATE_SAMPLING -> sampling = ExportFormat.Sampling.IN_TEMPLATE_OPTIONS;
        case PHYSICAL_INTERFACES -> options.add(Option.PHYSICAL_INTERFACES);
        case LAYER2_OCTETS -> options.add(Option.LAYER2_OCTETS);
        case NANOSECOND_FRACTION -> {
          resolutionUs = FlowRecord.MICROSECONDS;
          options.add(Option.NANOSECOND_FRACTION);
        }
        case SECOND_TIMESTAMPS -> resolutionUs = FlowRecord.SECONDS;
        case FIXED_START, LONG_TIMEOUT, IMPOSSIBLE_COUNTERS -> {}
      }
    }
    return new ExportFormat(
        protocol,
        resolutionUs,
        sampling,
        format.samplingInterval(),
        format.hasOptionalFields(),
        options);
  }

  /** Encodes {@code record} as this switch exports it, and leaves it unchanged. */
  void encodeRecord(
      FlowRecord record,
      long connectionStartUs,
      boolean isRepetition,
      ExportEncoder encoder,
      long timeUs) {
    if (variants.isEmpty()) {
      encoder.addRecord(record, timeUs);
      return;
    }
    long startUs = record.startUs;
    long octets = record.octets;
    int flags = record.flags;
    if (variants.contains(ExportVariant.FIXED_START)) {
      record.startUs = Math.min(startUs, connectionStartUs);
    }
    if (variants.contains(ExportVariant.LAYER2_OCTETS)) {
      record.octets += ETHERNET_HEADER_BYTES * record.packets;
    }
    if (variants.contains(ExportVariant.IMPOSSIBLE_COUNTERS)
        && SeededRandom.deriveFraction(startUs, octets) < IMPOSSIBLE_RECORD_SHARE) {
      // The result of an unsigned subtraction that wrapped, in 32 or 64 bits.
      record.octets = octets % 2 == 0 ? -octets & 0xffffffffL : -octets;
    }

    record.flags |=
        (metersBothDirections() ? isRepetition : isEgress(record)) ? FlowRecord.EGRESS : 0;
    encoder.addRecord(record, timeUs);
    record.startUs = startUs;
    record.octets = octets;
    record.flags = flags;
  }

  boolean metersBothDirections() {
    return variants.contains(ExportVariant.BIDIRECTIONAL_METERING);
  }

  private boolean isEgress(FlowRecord record) {
    return variants.contains(ExportVariant.EGRESS_METERING)
        || (variants.contains(ExportVariant.ADDRESS_ORDER_DIRECTION)
            && record.getSourceAddress().compareTo(record.getDestinationAddress()) > 0);
  }
}
