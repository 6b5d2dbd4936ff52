package io.waveline.flow.decoding;

import io.waveline.flow.InformationElement;
import java.util.stream.IntStream;

/**
 * The fields that can state a sampling interval, in a flow record or an options record.
 *
 * @param selected the packets, flows or time that systematic sampling selects in a row
 * @param skipped those that it then skips
 * @param algorithm absent if the template has parameters
 */
record SamplingFields(
    Field interval,
    Field selected,
    Field skipped,
    Field size,
    Field population,
    Field probability,
    HashRanges hashRanges,
    Field algorithm) {
  /** The exporter samples, but its parameters give no interval. */
  static final int UNKNOWN_INTERVAL = Integer.MIN_VALUE;

  /** This selector algorithm is a filter, and does not sample. */
  private static final int PROPERTY_MATCH_FILTERING = 5;

  /** The ranges of hash-based selection (RFC 5477, section 8.3). */
  record HashRanges(Field outputMin, Field outputMax, Field selectedMin, Field selectedMax) {
    static HashRanges select(FieldIndex fields) {
      return new HashRanges(
          fields.get(InformationElement.HASH_OUTPUT_RANGE_MIN),
          fields.isRepeated(InformationElement.HASH_SELECTED_RANGE_MAX)
              ? Field.ABSENT
              : fields.get(InformationElement.HASH_OUTPUT_RANGE_MAX),
          fields.get(InformationElement.HASH_SELECTED_RANGE_MIN),
          fields.get(InformationElement.HASH_SELECTED_RANGE_MAX));
    }

    int readInterval(byte[] data, int offset) {
      return convertRatio(
          (outputMax.read(data, offset) - outputMin.read(data, offset) + 1.0)
              / (selectedMax.read(data, offset) - selectedMin.read(data, offset) + 1.0));
    }
  }

  static SamplingFields select(FieldIndex fields) {
    // The element for the skipped part follows each of these.
    int selectedElement =
        IntStream.of(
                InformationElement.SAMPLING_PACKET_INTERVAL,
                InformationElement.SAMPLING_FLOW_INTERVAL,
                InformationElement.SAMPLING_TIME_INTERVAL,
                InformationElement.FLOW_SAMPLING_TIME_INTERVAL)
            .filter(
                element -> fields.get(element).isPresent() && fields.get(element + 1).isPresent())
            .findFirst()
            .orElse(InformationElement.SAMPLING_PACKET_INTERVAL);
    Field interval =
        fields.getFirst(
            InformationElement.SAMPLING_INTERVAL, InformationElement.SAMPLER_RANDOM_INTERVAL);
    Field selected = fields.getFirst(selectedElement, InformationElement.SAMPLING_FLOW_INTERVAL);
    Field population = fields.get(InformationElement.SAMPLING_POPULATION);
    return new SamplingFields(
        interval,
        selected,
        fields.get(selectedElement + 1),
        fields.get(InformationElement.SAMPLING_SIZE),
        population,
        fields.get(InformationElement.SAMPLING_PROBABILITY),
        HashRanges.select(fields),
        interval.orElse(selected).orElse(population).isPresent()
            ? Field.ABSENT
            : fields.getFirst(
                InformationElement.SELECTOR_ALGORITHM,
                InformationElement.FLOW_SELECTOR_ALGORITHM,
                InformationElement.SAMPLING_ALGORITHM,
                InformationElement.SAMPLER_MODE));
  }

  boolean isPresent() {
    return (interval.mask()
            | selected.mask()
            | size.mask()
            | probability.mask()
            | hashRanges.selectedMax.mask()
            | algorithm.mask())
        != 0;
  }

  /**
   * Returns N for 1-in-N sampling, {@link #UNKNOWN_INTERVAL}, or 0 if the record states nothing.
   */
  int readInterval(byte[] data, int offset) {
    long stated = interval.read(data, offset);
    return stated != 0 ? Math.clamp(stated, 0, Integer.MAX_VALUE) : computeInterval(data, offset);
  }

  private int computeInterval(byte[] data, int offset) {
    double selectedCount = (double) selected.read(data, offset);
    if (selectedCount > 0 && skipped.isPresent()) {
      return convertRatio(1 + (double) skipped.read(data, offset) / selectedCount);
    }
    if (selectedCount > 1) {
      // Without the skipped part, exporters use the selected one for N itself.
      return convertRatio(selectedCount);
    }
    if (size.read(data, offset) > 0) {
      return convertRatio(
          (double) population.read(data, offset) / (double) size.read(data, offset));
    }
    long probabilityBits = probability.read(data, offset);
    if (probabilityBits != 0) {
      // A float64 can have the reduced size of a float32 (RFC 7011, section 6.2).
      return convertRatio(
          1
              / (probability.mask() == -1
                  ? Double.longBitsToDouble(probabilityBits)
                  : Float.intBitsToFloat((int) probabilityBits)));
    }
    if ((hashRanges.outputMax.read(data, offset) | hashRanges.selectedMax.read(data, offset))
        != 0) {
      return hashRanges.selectedMax.isPresent()
          ? hashRanges.readInterval(data, offset)
          : UNKNOWN_INTERVAL;
    }
    long algorithmId = algorithm.read(data, offset);
    return algorithmId == 0 || algorithmId == PROPERTY_MATCH_FILTERING ? 0 : UNKNOWN_INTERVAL;
  }

  private static int convertRatio(double ratio) {
    return ratio >= 1 ? (int) Math.min(Math.round(ratio), Integer.MAX_VALUE) : UNKNOWN_INTERVAL;
  }
}
