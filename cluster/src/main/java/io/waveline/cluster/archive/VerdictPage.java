package io.waveline.cluster.archive;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.common.Json;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.LinkSet;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The maintenance and the verdicts of an archive page, reduced to what link states derive from.
 *
 * <p>The blob is a version, the periods, and for each window its start, its verdict as JSON, and
 * each of its link sets as the difference from the previous window's. Those sets are most of a
 * large fabric's verdict, and change little.
 */
final class VerdictPage {
  private static final int FORMAT_VERSION = 1;
  private static final List<JsonPointer> LINK_SETS =
      Stream.of("/details/slow_host_links", "/details/diagnostics/unmonitored/links")
          .map(JsonPointer::compile)
          .toList();
  private static final List<String> UNUSED_LISTS =
      List.of(
          "/alarm_changes",
          "/advisory_changes",
          "/exporters/unknown",
          "/exporters/input_problems",
          "/details/diagnostics/contradictions",
          "/details/diagnostics/long_timeouts",
          "/details/diagnostics/input_problems");

  private final List<Maintenance> maintenance;
  private final NavigableMap<Long, Entry> entryByStartMs = new TreeMap<>();

  private record Entry(byte[] json, List<LinkSet> changedLinks) {}

  VerdictPage(byte[] blob) {
    BinaryReader reader =
        new BinaryReader(Compression.decompress(blob))
            .requireVersion("verdict page", FORMAT_VERSION);
    maintenance =
        reader.readList(_ -> Json.MAPPER.readValue(reader.readBytes(), Maintenance.class));
    while (reader.getRemaining() > 0) {
      entryByStartMs.put(
          reader.readLong(),
          new Entry(reader.readBytes(), reader.readList(_ -> new LinkSet(reader.readString()))));
    }
  }

  List<Maintenance> listMaintenance(long windowStartMs) {
    return maintenance.stream().filter(period -> period.appliesToWindow(windowStartMs)).toList();
  }

  /** For a window of a gap, returns the verdict of the window before the gap. */
  Verdict decodeVerdict(long windowStartMs) {
    NavigableMap<Long, Entry> entries = entryByStartMs.headMap(windowStartMs, true);
    JsonNode json = Json.MAPPER.readTree(entries.lastEntry().getValue().json);
    for (int index = 0; index < LINK_SETS.size(); index++) {
      BitSet links = new BitSet();
      for (Entry entry : entries.values()) {
        links.xor(entry.changedLinks.get(index).decodeLinks());
      }
      replaceLinkSet(json, LINK_SETS.get(index), links);
    }
    return Json.MAPPER.treeToValue(json, Verdict.class);
  }

  /** Like {@link #decodeVerdict}, but its link sets are empty. */
  Verdict decodeFindings(long windowStartMs) {
    return Json.MAPPER.readValue(
        entryByStartMs.floorEntry(windowStartMs).getValue().json, Verdict.class);
  }

  private static void replaceLinkSet(JsonNode verdict, JsonPointer pointer, BitSet links) {
    if (verdict.at(pointer).isString()) {
      ((ObjectNode) verdict.at(pointer.head()))
          .put(pointer.last().getMatchingProperty(), LinkSet.encodeLinks(links).runs());
    }
  }

  /** Takes verdicts in the order of their windows. */
  static final class Writer {
    private final BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
    private final Map<JsonPointer, BitSet> previousLinks = new HashMap<>();

    Writer(List<Maintenance> maintenance) {
      writer.writeList(
          maintenance, (period, _) -> writer.writeBytes(Json.MAPPER.writeValueAsBytes(period)));
    }

    Writer addVerdict(Verdict verdict) {
      JsonNode json = reduceVerdict(verdict);
      List<LinkSet> changedLinks = new ArrayList<>();
      for (JsonPointer pointer : LINK_SETS) {
        BitSet links = new LinkSet(json.at(pointer).asString("")).decodeLinks();
        BitSet changed =
            Objects.requireNonNullElseGet(previousLinks.put(pointer, links), BitSet::new);
        changed.xor(links);
        changedLinks.add(LinkSet.encodeLinks(changed));
        replaceLinkSet(json, pointer, new BitSet());
      }
      writer
          .writeLong(verdict.window().startMs())
          .writeBytes(Json.MAPPER.writeValueAsBytes(json))
          .writeList(changedLinks, (links, _) -> writer.writeString(links.runs()));
      return this;
    }

    byte[] encodePage() {
      return Compression.compress(writer.toByteArray());
    }

    private static JsonNode reduceVerdict(Verdict verdict) {
      JsonNode json = Json.MAPPER.valueToTree(verdict);
      UNUSED_LISTS.forEach(pointer -> json.withArray(pointer).removeAll());
      json.withObject("/details/diagnostics").remove(List.of("detectable_losses", "hashes"));
      json.withArray("/exporters/lossy")
          .removeIf(exporter -> exporter.path("silent_ms").asLong() == 0);
      ArrayNode explanations = json.withArray("/details/links");
      explanations.removeIf(
          link -> !List.of("alarm", "congested").contains(link.path("status").asString()));
      for (JsonNode explanation : explanations) {
        Stream.of("/history", "/sample_flows", "/alternatives")
            .forEach(pointer -> explanation.withArray(pointer).removeAll());
      }
      return json;
    }
  }
}
