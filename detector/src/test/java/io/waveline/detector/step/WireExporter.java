package io.waveline.detector.step;

import static io.waveline.flow.Wire.buildEthernet;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.encode;

import io.waveline.flow.Wire;
import java.io.ByteArrayOutputStream;
import java.util.Random;

/** Encodes the datagrams of one switch of a {@code StarFabric}, independently of the encoders. */
final class WireExporter {
  private static final int SAMPLING_INTERVAL = 1000;
  private static final long[] FIELDS = {8, 4, 12, 4, 7, 2, 11, 2, 4, 4, 1, 4, 2, 4, 22, 4, 21, 4};

  /** A protocol and its rule of numbering. */
  enum Format {
    IPFIX,
    IPFIX_COUNTING_ITS_OWN_RECORDS,
    NETFLOW5,
    NETFLOW9,
    SFLOW,
    SFLOW_WITH_SHARED_DROPS;

    boolean isSflow() {
      return this == SFLOW || this == SFLOW_WITH_SHARED_DROPS;
    }
  }

  /** A deviation from evenly loaded ports and one domain with standard numbers. */
  enum Variant {
    NONE,
    /** One sFlow port has 98% of the samples, and another one takes over every 1 to 3 s. */
    BURSTY_PORTS,
    /** A second domain on the same counter sends one message without records a second. */
    RECORDLESS_DOMAIN,
    /** The records are divided among four domains on one counter. */
    SHARED_COUNTER,
    NUMBERS_COUNT_BYTES,
    TEN_NUMBERS_PER_RECORD,
    TEN_NUMBERS_PER_MESSAGE,
    /** Each number advances by 1 to 500. */
    RANDOM_STEPS,
    /** The numbers count records, but omit one in 30% of the messages. */
    NUMBERS_OMIT_RECORDS,
    /** The numbers count flows, each of which has two records. */
    NUMBERS_COUNT_BIFLOWS,
    /** The numbers count records, but flows in a tenth of the messages. */
    NUMBERS_COUNT_SOME_BIFLOWS,
    CONSTANT_SAMPLE_NUMBERS,
    /** All sFlow ports take their samples' numbers from one counter. */
    SHARED_SAMPLE_NUMBERS
  }

  private final Format format;
  private final long sourceAddress;
  private final long destinationAddress;
  private final Random random;
  private final int portCount;
  private final Variant variant;
  private int busyPort;
  private long burstEndMs;
  private long bootMs;
  private int sequence;

  // By sFlow data source.
  private int[] sampleSequences = {};
  private int[] samplePools = {};
  private int[] dropCounts = {};
  private int totalDropCount;

  WireExporter(Format format, int index, int portCount, long bootMs, Random random) {
    this(format, Variant.NONE, index, portCount, bootMs, random);
  }

  WireExporter(
      Format format, Variant variant, int index, int portCount, long bootMs, Random random) {
    this.variant = variant;
    this.format = format;
    this.portCount = portCount;
    this.random = random;
    sourceAddress = 0x0a000001L + index;
    destinationAddress = 0x0a000001L + (index ^ 1);
    restart(bootMs);
    sequence = random.nextInt(1 << 20, Integer.MAX_VALUE);
  }

  void restart(long timeMs) {
    bootMs = timeMs;
    sequence = 0;
    sampleSequences = new int[portCount];
    samplePools = new int[portCount];
    dropCounts = new int[portCount];
    totalDropCount = 0;
  }

  /** The sFlow agent takes one sample and drops it. */
  void dropSample() {
    dropCounts[takeSample()]++;
    totalDropCount++;
  }

  /** A datagram without records has the template, if the protocol has templates. */
  byte[] encodeDatagram(long timeMs, int recordCount) {
    return encodeDatagram(
        timeMs, recordCount, variant == Variant.SHARED_COUNTER ? random.nextInt(4) : 0);
  }

  byte[] encodeDatagram(long timeMs, int recordCount, int domain) {
    if (variant == Variant.BURSTY_PORTS && timeMs >= burstEndMs) {
      busyPort = random.nextInt(portCount);
      burstEndMs = timeMs + random.nextInt(1_000, 3_000);
    }
    long uptimeMs = timeMs - bootMs;
    long second = timeMs / 1000;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int index = 0; index < recordCount; index++) {
      output.writeBytes(format.isSflow() ? encodeSample(domain) : encodeRecord(uptimeMs));
    }
    byte[] records = output.toByteArray();
    int first = sequence;
    sequence +=
        switch (variant) {
          case NUMBERS_COUNT_BYTES -> 20 + records.length;
          case TEN_NUMBERS_PER_RECORD -> 10 * recordCount;
          case TEN_NUMBERS_PER_MESSAGE -> 10;
          case NUMBERS_COUNT_BIFLOWS -> Math.ceilDiv(recordCount, 2);
          case NUMBERS_COUNT_SOME_BIFLOWS ->
              Math.ceilDiv(recordCount, random.nextInt(10) == 0 ? 2 : 1);
          case RANDOM_STEPS -> random.nextInt(1, 501);
          case NUMBERS_OMIT_RECORDS ->
              recordCount - (recordCount > 1 && random.nextInt(10) < 3 ? 1 : 0);
          default -> format.isSflow() || format == Format.NETFLOW9 ? 1 : recordCount;
        };
    return switch (format) {
      case IPFIX, IPFIX_COUNTING_ITS_OWN_RECORDS ->
          Wire.buildIpfix(
              second,
              format == Format.IPFIX ? first : sequence,
              domain,
              recordCount == 0 ? Wire.buildIpfixTemplate(256, FIELDS) : buildSet(256, records));
      case NETFLOW5 ->
          concat(
              encode(2, 5, recordCount),
              encode(4, uptimeMs, second, 0, first, (long) domain << 16),
              records);
      case NETFLOW9 ->
          concat(
              encode(2, 9, Math.max(1, recordCount)),
              encode(4, uptimeMs, second, first, domain),
              recordCount == 0 ? Wire.buildNetflow9Template(256, FIELDS) : buildSet(256, records));
      case SFLOW, SFLOW_WITH_SHARED_DROPS ->
          concat(encode(4, 5, 1, sourceAddress, domain, sequence, uptimeMs, recordCount), records);
    };
  }

  private byte[] encodeRecord(long uptimeMs) {
    byte[] addresses = encode(4, sourceAddress, destinationAddress);
    byte[] ports = encode(2, random.nextInt(1024, 65_536), 443);
    byte[] times = encode(4, uptimeMs, uptimeMs);
    return format == Format.NETFLOW5
        ? concat(addresses, encode(4, 0, 0x10002, 10, 14_000), times, ports, encode(4, 0x600, 0, 0))
        : concat(addresses, ports, encode(4, 6, 14_000, 10), times);
  }

  /** Returns the data source of the sample. */
  private int takeSample() {
    return takeSample(
        variant == Variant.BURSTY_PORTS && random.nextInt(50) > 0
            ? busyPort
            : random.nextInt(portCount));
  }

  private int takeSample(int port) {
    samplePools[port] += random.nextInt(1, 2 * SAMPLING_INTERVAL);
    return port;
  }

  private byte[] encodeSample(int domain) {
    // Each sub-agent has its own data sources.
    int port = variant == Variant.SHARED_COUNTER ? takeSample(domain) : takeSample();
    int drops = format == Format.SFLOW ? dropCounts[port] : totalDropCount;
    int sampleSequence =
        switch (variant) {
          case CONSTANT_SAMPLE_NUMBERS -> 0;
          case SHARED_SAMPLE_NUMBERS -> ++sampleSequences[0];
          default -> ++sampleSequences[port];
        };
    byte[] frame =
        buildEthernet(
            0x0800,
            encode(4, 0x450005dc, 0, 0x40060000, sourceAddress, destinationAddress),
            encode(2, random.nextInt(1024, 65_536), 443),
            encode(4, 1, 1, 0x5010ffff, 0));
    return buildSflowStructure(
        1,
        encode(4, sampleSequence, port + 1, SAMPLING_INTERVAL, samplePools[port], drops),
        encode(4, 1, 2, 1),
        buildSflowStructure(1, encode(4, 1, 1518, 4, frame.length), frame));
  }
}
