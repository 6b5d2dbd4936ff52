package io.waveline.flow.encoding;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import java.util.Set;

/**
 * How a simulated switch exports.
 *
 * @param timeResolutionUs a resolution constant of {@link FlowRecord}; IPFIX only, since NetFlow
 *     has milliseconds and sFlow has no timestamps
 * @param sampling where IPFIX and NetFlow v9 state the interval; NetFlow v5 states it in its header
 *     unless this is {@code OMITTED}, and sFlow in every sample
 * @param samplingInterval the value for options records and NetFlow v5 headers
 * @param hasOptionalFields whether templates have class of service, TCP flags and interfaces
 */
public record ExportFormat(
    ExportProtocol protocol,
    int timeResolutionUs,
    Sampling sampling,
    int samplingInterval,
    boolean hasOptionalFields,
    Set<Option> options) {
  /** Features of real exporters beyond the plain format. */
  public enum Option {
    /** Element 61. */
    DIRECTION,
    /** Elements 252 and 253 in place of 10 and 14. */
    PHYSICAL_INTERFACES,
    /** Element 352 in place of 1. */
    LAYER2_OCTETS,
    /** At microsecond resolution: elements 156 and 157, with nanoseconds as their fraction. */
    NANOSECOND_FRACTION,
    /** IPFIX: each record is one sampled packet, with its headers in element 315. */
    PACKET_SECTIONS,
    MESSAGE_SEQUENCE,
    /** The sequence number includes the message itself. */
    INCLUSIVE_SEQUENCE,
    CONSTANT_SEQUENCE,
    /** Datagrams alternate between two source ports, which change too. */
    CHANGING_PORT
  }

  /** Where the sampling interval is stated. */
  public enum Sampling {
    OMITTED,
    IN_RECORD,
    IN_OPTIONS,
    /** In options records whose scope is a template. */
    IN_TEMPLATE_OPTIONS
  }

  /** Returns the format with millisecond timestamps, optional fields and no sampling interval. */
  public static ExportFormat of(ExportProtocol protocol) {
    return new ExportFormat(protocol, FlowRecord.MILLISECONDS, Sampling.OMITTED, 0, true, Set.of());
  }

  public ExportFormat withTimeResolutionUs(int resolutionUs) {
    return new ExportFormat(
        protocol, resolutionUs, sampling, samplingInterval, hasOptionalFields, options);
  }

  public ExportFormat withSampling(Sampling location, int interval) {
    return new ExportFormat(
        protocol, timeResolutionUs, location, interval, hasOptionalFields, options);
  }

  boolean hasOption(Option option) {
    return options.contains(option);
  }
}
