package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.KeyField;
import io.waveline.fabric.hashing.KeyOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Enumerates key layouts by their number of edits from a usual one, so that a search that stops
 * early has tried the likely ones. A pattern has a letter for each field: S and D for the
 * addresses, s and d for the ports, i for the ingress port's low byte, A and a for the xor of the
 * addresses and of the ports, and 0 for a constant byte.
 */
final class LayoutCatalog {
  private static final List<String> USUAL_PATTERNS =
      List.of("SDsd0", "SD0sd", "SDsd", "DSds0", "DS0ds", "DSds", "SD0", "SD");

  private static final List<KeyLayout> IPV4_LAYOUTS = createLayouts(true);
  private static final List<KeyLayout> IPV6_LAYOUTS = createLayouts(false);

  private record Variant(String pattern, KeyOrder keyOrder, int editCount) {
    /** Returns this variant, and those with one of {@code patterns} at the cost of an edit. */
    Stream<Variant> addAlternatives(Stream<String> patterns) {
      return Stream.concat(
          Stream.of(this), patterns.map(edited -> new Variant(edited, keyOrder, editCount + 1)));
    }

    Stream<Variant> varySymmetry() {
      String folded = pattern.replace('S', 'A').replace('s', 'a').replaceAll("[Dd]", "");
      return Stream.concat(
          addAlternatives(Stream.of(folded)),
          Stream.of(KeyOrder.SORTED_FIELDS, KeyOrder.SORTED_ENDPOINTS)
              .map(order -> new Variant(pattern, order, editCount + 1)));
    }

    Stream<Variant> varyIngress() {
      return addAlternatives(
          keyOrder == KeyOrder.UNSORTED
              ? Stream.of("i" + pattern, pattern + "i", pattern + "0i", pattern + "000i")
              : Stream.empty());
    }

    /** Appends a seed, widens the protocol to 16 bits, or widens all fields to 32 bits. */
    Stream<Variant> varyPadding() {
      return addAlternatives(
          Stream.of(
              pattern + "0000",
              pattern + "00",
              pattern.replaceFirst("0", "00"),
              pattern.replaceFirst("0", "0000").replaceAll("[sda]", "000$0")));
    }
  }

  private LayoutCatalog() {}

  static List<KeyLayout> getLayouts(boolean isIpv4) {
    return isIpv4 ? IPV4_LAYOUTS : IPV6_LAYOUTS;
  }

  private static List<KeyLayout> createLayouts(boolean isIpv4) {
    return Stream.concat(
            USUAL_PATTERNS.stream().map(pattern -> new Variant(pattern, KeyOrder.UNSORTED, 0)),
            listArrangements("", "SDsd0")
                .sorted(Comparator.comparingInt(String::length).reversed())
                .map(pattern -> new Variant(pattern, KeyOrder.UNSORTED, 1)))
        .flatMap(Variant::varySymmetry)
        .flatMap(Variant::varyIngress)
        .flatMap(Variant::varyPadding)
        .sorted(Comparator.comparingInt(Variant::editCount))
        .map(
            variant ->
                new KeyLayout(parsePattern(variant.pattern, isIpv4), variant.keyOrder, isIpv4))
        .filter(layout -> !layout.positions().isEmpty())
        .distinct()
        .toList();
  }

  /** Returns {@code prefix} followed by each permutation of each subset of {@code letters}. */
  private static Stream<String> listArrangements(String prefix, String letters) {
    return Stream.concat(
        Stream.of(prefix),
        letters
            .chars()
            .mapToObj(Character::toString)
            .flatMap(letter -> listArrangements(prefix + letter, letters.replace(letter, ""))));
  }

  private static List<KeyLayout.Position> parsePattern(String pattern, boolean isIpv4) {
    List<KeyLayout.Position> positions = new ArrayList<>();
    int offset = 0;
    for (int index = pattern.length() - 1; index >= 0; index--) {
      List<KeyField> fields = listFields(pattern.charAt(index));
      for (KeyField field : fields) {
        positions.addFirst(new KeyLayout.Position(field, offset));
      }
      offset +=
          fields.isEmpty() || fields.contains(KeyField.INGRESS)
              ? 1
              : fields.getFirst().getByteCount(isIpv4);
    }
    return List.copyOf(positions);
  }

  private static List<KeyField> listFields(char letter) {
    return switch (letter) {
      case 'S' -> List.of(KeyField.SOURCE);
      case 'D' -> List.of(KeyField.DESTINATION);
      case 'A' -> List.of(KeyField.DESTINATION, KeyField.SOURCE);
      case 's' -> List.of(KeyField.SOURCE_PORT);
      case 'd' -> List.of(KeyField.DESTINATION_PORT);
      case 'a' -> List.of(KeyField.DESTINATION_PORT, KeyField.SOURCE_PORT);
      case 'i' -> List.of(KeyField.INGRESS);
      default -> List.of();
    };
  }
}
