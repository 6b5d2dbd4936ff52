package io.waveline.flow.decoding;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The fixed-length fields of a template by element, while the template is compiled. Of a repeated
 * element the first occurrence counts: it belongs to the outer header of a tunnelled packet.
 */
final class FieldIndex {
  private static final long REVERSE_ENTERPRISE = 29305;

  /** NetFlow v9 has no enterprise numbers. Vendors use types far above those that IANA assigns. */
  private static final int MIN_VENDOR_KEY = 1024;

  private record Location(int offset, int length) {}

  private final Map<Long, Location> locations = new HashMap<>();
  private final Set<Long> repeatedKeys = new HashSet<>();

  void add(long enterprise, int element, int offset, int length) {
    long key = enterprise << 16 | element;
    if (length > 0 && locations.putIfAbsent(key, new Location(offset, length)) != null) {
      repeatedKeys.add(key);
    }
  }

  boolean isRepeated(int element) {
    return repeatedKeys.contains((long) element);
  }

  /** Returns the reverse elements of RFC 5103, under the identifiers of the forward ones. */
  FieldIndex selectReverseFields() {
    FieldIndex reverse = new FieldIndex();
    locations.forEach(
        (key, location) -> {
          if (key >>> 16 == REVERSE_ENTERPRISE) {
            reverse.locations.put(key & 0xffff, location);
          }
        });
    return reverse;
  }

  /** Returns the integer fields of vendor-specific elements, in the order of the record. */
  List<Field> listVendorFields() {
    return locations.entrySet().stream()
        .filter(
            entry ->
                entry.getKey() >= MIN_VENDOR_KEY && entry.getKey() >>> 16 != REVERSE_ENTERPRISE)
        .map(entry -> Field.of(entry.getValue().offset(), entry.getValue().length()))
        .filter(Field::isPresent)
        .sorted(Comparator.comparingInt(Field::end))
        .toList();
  }

  /** Returns the integer field of an IANA element. */
  Field get(int element) {
    Location location = locations.get((long) element);
    return location == null ? Field.ABSENT : Field.of(location.offset(), location.length());
  }

  /** Returns the field of the first of {@code elements} that the template has. */
  Field getFirst(int... elements) {
    return Arrays.stream(elements).mapToObj(this::get).reduce(Field.ABSENT, Field::orElse);
  }

  /** Returns the high or low half of an IPv6 address element. */
  Field getAddressHalf(int element, boolean isHigh) {
    Location location = locations.get((long) element);
    return location == null || location.length() != 16
        ? Field.ABSENT
        : Field.of(location.offset() + (isHigh ? 0 : 8), 8);
  }
}
