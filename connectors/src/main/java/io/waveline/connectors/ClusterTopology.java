package io.waveline.connectors;

import io.waveline.common.Compression;
import io.waveline.fabric.Topology;
import io.waveline.protocol.client.ClusterClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads and replaces the topology of a running cluster. */
public final class ClusterTopology {
  private static final String PATH = "/api/v1/topology";

  /** The part of the API's answer that identifies the topology. */
  record Versions(List<JsonNode> versions, long revision) {}

  /**
   * The cluster's newest topology, which may be only scheduled.
   *
   * @param revision at most that of {@code topology}, so a change that names it overwrites no other
   * @param topology null in a cluster that has none
   */
  public record Snapshot(long revision, @Nullable Topology topology) {}

  private final ClusterClient client;
  private @Nullable Versions cachedVersions;
  private @Nullable Topology cachedTopology;

  public ClusterTopology(ClusterClient client) {
    this.client = client;
  }

  /** Downloads the topology unless it is unchanged since the previous call. */
  public Snapshot fetchSnapshot() throws IOException {
    Versions versions = client.getJson(PATH, Versions.class);
    if (!versions.equals(cachedVersions)) {
      cachedTopology =
          versions.versions().isEmpty()
              ? null
              : Topology.decode(Compression.decompress(client.get(PATH + "/content")));
      cachedVersions = versions;
    }
    return new Snapshot(versions.revision(), cachedTopology);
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
