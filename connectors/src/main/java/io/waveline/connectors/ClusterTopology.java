package io.waveline.connectors;

import io.waveline.common.Compression;
import io.waveline.fabric.Topology;
import io.waveline.protocol.client.ClusterClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the topology of a running cluster. */
public final class ClusterTopology {
  private static final String PATH = "/api/v1/topology";

  /** A version can end or be replaced between its listing and its download. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** {@code fromMs} is null for a version that applies to all earlier windows. */
  record ListedVersion(@Nullable Long fromMs, String digest) {}

  record Listing(List<ListedVersion> versions, long revision) {}

  private final ClusterClient client;
  private final Map<String, Topology> topologiesByDigest = new HashMap<>();

  public ClusterTopology(ClusterClient client) {
    this.client = client;
  }

  /** Downloads the versions that the previous call did not return. */
  public TopologySchedule fetchSchedule() throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Listing listing = client.getJson(PATH, Listing.class);
      topologiesByDigest
          .keySet()
          .retainAll(listing.versions().stream().map(ListedVersion::digest).toList());
      List<TopologySchedule.Version> versions = new ArrayList<>();
      long untilMs = Long.MAX_VALUE;
      for (ListedVersion listed : listing.versions().reversed()) {
        long fromMs = Objects.requireNonNullElse(listed.fromMs(), Long.MIN_VALUE);
        if (!topologiesByDigest.containsKey(listed.digest())) {
          Topology downloaded = fetchTopology(fromMs);
          topologiesByDigest.putIfAbsent(downloaded.getContentHash().toString(), downloaded);
        }
        Topology topology = topologiesByDigest.get(listed.digest());
        if (topology != null) {
          versions.addFirst(new TopologySchedule.Version(fromMs, untilMs, topology));
        }
        untilMs = fromMs;
      }
      if (versions.size() == listing.versions().size()) {
        return new TopologySchedule(listing.revision(), versions);
      }
    }
    throw new IOException(
        "the cluster sent another topology than it lists; if a change is scheduled, upgrade its analyzers");
  }

  /** Downloads the version that applies at {@code timeMs}, which may be in the retained past. */
  public Topology fetchTopology(long timeMs) throws IOException {
    byte[] content = client.get(PATH + "/content?from_ms=" + Math.max(0, timeMs));
    return Topology.decode(Compression.decompress(content));
  }

  /**
   * Uploads the CSV files in {@code directory}, and returns the response. {@code query} names the
   * revision.
   */
  public byte[] uploadFiles(Path directory, String query) throws IOException {
    String boundary = UUID.randomUUID().toString();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (String name : List.of("devices", "links")) {
      body.writeBytes(
          "--%s\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"%s.csv\"\r\n\r\n"
              .formatted(boundary, name, name)
              .getBytes(StandardCharsets.US_ASCII));
      Files.copy(directory.resolve(name + ".csv"), body);
      body.writeBytes("\r\n".getBytes(StandardCharsets.US_ASCII));
    }
    body.writeBytes(("--" + boundary + "--\r\n").getBytes(StandardCharsets.US_ASCII));
    return client.send(
        "PUT", PATH + query, "multipart/form-data; boundary=" + boundary, body.toByteArray());
  }
}
