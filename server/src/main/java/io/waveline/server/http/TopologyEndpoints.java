package io.waveline.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.UploadedFile;
import io.waveline.cluster.state.ArchivePage.StoredTopology;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.Renames;
import io.waveline.cluster.state.ReturnedCables;
import io.waveline.cluster.state.TopologyHistory;
import io.waveline.cluster.state.UploadBudget;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.common.UnixTimes;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.drain.state.DrainRequest;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.MaintenanceTarget;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The versions of the topology and of the analysis settings. */
public final class TopologyEndpoints {
  /** Wavecrest's two files have about 35 MB, and its analysis needs about 30 times as much heap. */
  static final int MAX_UPLOAD_BYTES =
      (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 24);

  private final NodeAccess node;
  private final UploadBudget uploads = new UploadBudget(MAX_UPLOAD_BYTES);
  private final Object parserLock = new Object();

  /**
   * A version of the topology. The first has no {@code fromMs}: it applies to all earlier windows.
   */
  public record Version(
      @Nullable Long fromMs,
      String digest,
      int switchCount,
      int hostCount,
      int linkCount,
      int regionCount) {}

  public record Versions(List<Version> versions, long revision) {}

  TopologyEndpoints(NodeAccess node) {
    this.node = node;
  }

  void register(RoutesConfig routes) {
    routes.get("/api/v1/topology", this::sendVersions);
    routes.get("/api/v1/topology/content", this::sendContent);
    routes.put("/api/v1/topology", this::setTopology);
    routes.get("/api/v1/settings", this::sendSettings);
    routes.put("/api/v1/settings", this::setSettings);
  }

  static void requireTopology(ClusterState state) {
    if (!state.hasTopology()) {
      throw new ConflictResponse(
          "the cluster has no topology; load one with 'waveline topology load'");
    }
  }

  private void sendVersions(Context context) {
    long revision = getRevision();
    List<Map.Entry<Long, ContentHash>> upcoming =
        node.query(
            analyzer ->
                analyzer.getState().getUpcomingTopologies().entrySet().stream()
                    .map(Map.Entry::copyOf)
                    .toList());
    Responses.sendJson(
        context,
        new Versions(
            upcoming.stream().map(entry -> loadVersion(entry.getKey(), entry.getValue())).toList(),
            revision));
  }

  private void sendContent(Context context) {
    long fromMs = getFromMs(context);
    StoredTopology version =
        node.query(
            analyzer -> {
              long timeMs = selectTimeMs(analyzer.getState(), fromMs);
              TopologyHistory history = new TopologyHistory(analyzer.getState());
              return history
                  .findVersion(timeMs)
                  .orElseThrow(() -> new NotFoundResponse(history.describeAbsence(timeMs)));
            });
    Topology topology = node.loadTopology(version);
    // The lock bounds the memory of concurrent requests to one uncompressed encoding.
    synchronized (parserLock) {
      context
          .contentType("application/octet-stream")
          .result(Compression.compress(topology.encode()));
    }
  }

  private Topology loadTopology(ContentHash blobHash) {
    return node.await(
        (analyzer, callback) -> analyzer.getRouting().loadTopology(blobHash, callback));
  }

  private Version loadVersion(long fromMs, ContentHash blobHash) {
    Topology topology = loadTopology(blobHash);
    return new Version(
        Responses.toNullableTimeMs(fromMs),
        topology.getContentHash().toString(),
        topology.getSwitchCount(),
        topology.getHostCount(),
        topology.getLinkCount(),
        topology.getRegionCount());
  }

  private void setTopology(Context context) throws IOException {
    long fromMs = getFromMs(context);
    if (context.req().getContentLengthLong() < 0) {
      throw new HttpResponseException(
          HttpStatus.LENGTH_REQUIRED.getCode(), "the header Content-Length is required");
    }
    Requests.requireMaxLength(context, MAX_UPLOAD_BYTES);
    try (UploadBudget.Reservation reservation = uploads.openReservation()) {
      reservation.addBytes(context.req().getContentLengthLong());
      byte[] devices = readPart(context, "devices");
      byte[] links = readPart(context, "links");
      long revision = requireRevision(context);
      EncodedTopology topology;
      // Parsing needs several times the memory of the files.
      synchronized (parserLock) {
        topology = EncodedTopology.of(Topology.parse(devices, links));
      }
      node.awaitFenceAdmission();
      Command change = createChange(topology, fromMs);
      if (!node.commit(
          (analyzer, callback) -> analyzer.setTopology(topology, change, revision, callback))) {
        throw createRevisionError(revision);
      }
    }
    sendVersions(context);
  }

  private Command createChange(EncodedTopology topology, long fromMs) {
    Command.SetTopology change = new Command.SetTopology(topology.blobHash(), fromMs);
    if (!node.query(analyzer -> analyzer.getState().hasTopology())) {
      return change;
    }
    ContentHash previousHash =
        node.query(analyzer -> analyzer.getState().getReplacedTopologyHash(fromMs));
    // An upload of the same topology restores its lost blob, so it must not need that blob.
    Renames renames =
        previousHash.equals(topology.blobHash())
            ? Renames.NONE
            : findRenames(loadTopology(previousHash), topology.topology());
    if (renames.isEmpty()) {
      return change;
    }
    if (!node.query(analyzer -> analyzer.getState().supportsRenames())) {
      throw createUpgradeError(renames);
    }
    return new Command.SetTopologyWithRenames(change, previousHash, renames);
  }

  private Renames findRenames(Topology previous, Topology current) {
    Renames renames = Renames.compareTopologies(previous, current);
    if (!node.query(analyzer -> analyzer.getState().supportsAbsentCables())) {
      return renames;
    }
    TopologyChange change = new TopologyChange(previous, current);
    return ReturnedCables.addRenames(
        renames.withAbsentCables(
            change, node.query(analyzer -> analyzer.getState().listReferencedLinkIds())),
        change,
        node.query(analyzer -> analyzer.getState().getDrains().listRequests()),
        request -> loadTopologiesSince(request, previous));
  }

  /** Loads them lazily, in order. {@code fallback} stands for one that is unavailable. */
  private Iterator<Topology> loadTopologiesSince(DrainRequest request, Topology fallback) {
    long timeMs = Objects.requireNonNullElse(request.replayedMs(), request.timeMs());
    List<Long> changesMs =
        node.query(
            analyzer ->
                new TopologyHistory(analyzer.getState()).listChangesMs(timeMs, Long.MAX_VALUE));
    return Stream.concat(Stream.of(timeMs), changesMs.stream())
        .map(versionMs -> loadTopologyAt(versionMs).orElse(fallback))
        .iterator();
  }

  /** Returns empty if it is unavailable, which must not prevent a change of the topology. */
  private Optional<Topology> loadTopologyAt(long timeMs) {
    StoredTopology version = node.getNearestTopologyVersion(timeMs);
    try {
      return Optional.of(node.loadTopology(version));
    } catch (RuntimeException unavailable) {
      return Optional.empty();
    }
  }

  private static ConflictResponse createUpgradeError(Renames renames) {
    Map.Entry<MaintenanceTarget, String> first =
        renames.newNameByTarget().entrySet().iterator().next();
    return new ConflictResponse(
        "the topology renames %s '%s' to '%s', which drains, budgets, maintenance and mutes cannot follow during this upgrade; load it once every member is upgraded, and remove a member that will not return"
            .formatted(
                first.getKey().scope().name().toLowerCase(Locale.ROOT),
                first.getKey().name(),
                first.getValue()));
  }

  private static byte[] readPart(Context context, String name) throws IOException {
    UploadedFile file = Requests.findUploadedFile(context, name);
    if (file == null) {
      throw new InvalidInputException(
          "expected multipart/form-data with a file named '" + name + "'");
    }
    try (InputStream content = file.content()) {
      return content.readAllBytes();
    }
  }

  private void sendSettings(Context context) {
    long fromMs = getFromMs(context);
    Responses.sendJson(
        context, node.query(analyzer -> requireSettings(analyzer.getState(), fromMs)));
  }

  private static AnalysisSettings requireSettings(ClusterState state, long fromMs) {
    long timeMs = selectTimeMs(state, fromMs);
    if (timeMs < state.getSettingsRetainedFromMs()) {
      throw new NotFoundResponse(
          "the settings of %s are not retained; the oldest retained ones apply from %s"
              .formatted(
                  Instant.ofEpochMilli(timeMs),
                  Instant.ofEpochMilli(state.getSettingsRetainedFromMs())));
    }
    return state.getSettings(timeMs);
  }

  private static long selectTimeMs(ClusterState state, long fromMs) {
    requireTopology(state);
    return fromMs == Command.NEXT_WINDOW ? state.getNextWindowStartMs() : fromMs;
  }

  private void setSettings(Context context) throws IOException {
    long fromMs = getFromMs(context);
    AnalysisSettings settings = Requests.readBody(context, AnalysisSettings.class);
    if (!settings.promotedSignatures().isEmpty()
        && node.query(analyzer -> analyzer.getState().getLogVersion())
            < AnalysisSettings.MIN_LOG_VERSION_WITH_PROMOTIONS) {
      throw new ConflictResponse("promoted_signatures needs every member to run this release");
    }
    Command change = new Command.SetSettings(settings, fromMs);
    long revision = requireRevision(context);
    node.awaitFenceAdmission();
    if (!node.commit(new Command.ChangeAtRevision(revision, change))) {
      throw getRevision() == 0
          ? new ConflictResponse("settings can be changed once the cluster has a topology")
          : createRevisionError(revision);
    }
    Responses.sendJson(context, settings);
  }

  private long getRevision() {
    return node.query(analyzer -> analyzer.getState().getRevision());
  }

  /** Without it, a request that is delayed anywhere on its way could revert a later change. */
  private static long requireRevision(Context context) {
    long revision = Requests.getLong(context, "revision", -1, 0, Long.MAX_VALUE);
    if (revision < 0) {
      throw new HttpResponseException(
          HttpStatus.PRECONDITION_REQUIRED.getCode(),
          "the parameter revision is required; GET /api/v1/topology returns the present one");
    }
    return revision;
  }

  private static ConflictResponse createRevisionError(long revision) {
    return new ConflictResponse(
        "the topology and the settings are not at revision %d; repeat the change with the present revision if it still applies"
            .formatted(revision));
  }

  private static long getFromMs(Context context) {
    return UnixTimes.requireMilliseconds(
        "from_ms",
        Requests.getLong(context, "from_ms", Command.NEXT_WINDOW, 0, Requests.MAX_TIME_MS));
  }
}
