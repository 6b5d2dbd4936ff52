package io.waveline.cluster.archive;

import io.waveline.cluster.state.ArchivePage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.RouteLog;
import io.waveline.cluster.state.RoutingReplica;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.HistorySlice;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Encodes the blobs of one archive page, in short consecutive jobs on the compute pool. It runs
 * exactly one of its callbacks.
 */
final class PageBuilder {
  private final Sources sources;
  private final long startMs;
  private final long endMs;
  private final BiConsumer<ArchivePage, List<byte[]>> onPage;
  private final Consumer<String> onFailure;
  private final ContentHash topologyHash;
  private final long routeMarginMs;
  private final boolean supportsPrefixSets;
  private final List<byte[]> newBlobs = new ArrayList<>();
  private long byteCount;

  record Sources(
      EventLoop loop,
      ClusterState state,
      BlobStore blobs,
      RoutingReplica routing,
      OpenEventHistory openEvents) {}

  /** The windows from {@code startMs} up to {@code endMs} must be recent. */
  PageBuilder(
      Sources sources,
      long startMs,
      long endMs,
      BiConsumer<ArchivePage, List<byte[]>> onPage,
      Consumer<String> onFailure) {
    this.sources = sources;
    this.startMs = startMs;
    this.endMs = endMs;
    this.onPage = onPage;
    this.onFailure = onFailure;
    topologyHash = sources.state.getTopologyHash(startMs);
    routeMarginMs = sources.state.getSettings(startMs).computeRouteUncertaintyMs();
    supportsPrefixSets = sources.state.getLogVersion() >= RouteLog.MIN_VERSION_WITH_PREFIX_SETS;
  }

  void buildPage() {
    encodeVerdicts(
        verdictsHash ->
            encodeRoutes(
                routesHash ->
                    encodeOpenEvents(
                        eventsHash ->
                            encodeTopology(
                                topology ->
                                    finishPage(topology, verdictsHash, routesHash, eventsHash)))));
  }

  private void finishPage(
      ArchivePage.StoredTopology topology,
      ContentHash verdictsHash,
      ContentHash routesHash,
      ContentHash eventsHash) {
    if (byteCount > BlobStore.MAX_BYTES) {
      onFailure.accept(
          "the page has %d bytes; the limit is %d".formatted(byteCount, BlobStore.MAX_BYTES));
      return;
    }
    onPage.accept(
        new ArchivePage(
            startMs,
            endMs,
            routeMarginMs,
            topology,
            verdictsHash,
            routesHash,
            eventsHash,
            byteCount),
        newBlobs);
  }

  private void encodeVerdicts(Consumer<ContentHash> onHash) {
    ClusterState state = sources.state;
    List<CommittedWindow> windows = new ArrayList<>();
    for (long timeMs = startMs; timeMs < endMs; timeMs = state.findUniformSpanEndMs(timeMs, 1)) {
      windows.add(state.getRecentWindow(timeMs));
    }
    VerdictPage.Writer writer =
        new VerdictPage.Writer(
            state.getMaintenance().listPeriods().stream()
                .filter(period -> period.startMs() < endMs && startMs < period.endMs())
                .toList());
    addVerdicts(windows.iterator(), writer, onHash);
  }

  private void addVerdicts(
      Iterator<CommittedWindow> windows, VerdictPage.Writer writer, Consumer<ContentHash> onHash) {
    if (!windows.hasNext()) {
      addBlob(writer::encodePage, onHash);
      return;
    }
    CommittedWindow window = windows.next();
    fetchBlob(
        window.verdictHash(),
        blob ->
            runJob(
                () -> writer.addVerdict(Verdict.decode(blob).withWindow(window.line())),
                _ -> addVerdicts(windows, writer, onHash)));
  }

  private void encodeRoutes(Consumer<ContentHash> onHash) {
    RoutingHistory latest = new RoutingHistory();
    Consumer<Topology> onTopology =
        topology -> {
          var slice = new HistorySlice(topology, startMs - routeMarginMs, endMs + routeMarginMs);
          sources.routing.copyHistory(latest, () -> addRoutes(slice, startMs, latest, onHash));
        };
    sources.routing.getTopologies().load(topologyHash, requireValue("the topology", onTopology));
  }

  /** Adds the routes of the windows from {@code fromMs} on. */
  private void addRoutes(
      HistorySlice slice, long fromMs, RoutingHistory latest, Consumer<ContentHash> onHash) {
    RouteLog.Snapshot snapshot = sources.state.getRoutes().findSnapshot(fromMs);
    if (snapshot == null || latest.getRetainedFromMs() <= fromMs - routeMarginMs) {
      addBlob(() -> encodeSlice(slice.appendRoutes(latest, Long.MAX_VALUE)), onHash);
      return;
    }
    long untilMs = snapshot.untilWindowMs();
    fetchBlob(
        snapshot.hash(),
        blob ->
            runJob(
                () -> slice.appendRoutes(Compression.decompress(blob), untilMs + routeMarginMs),
                _ -> {
                  if (untilMs < endMs) {
                    addRoutes(slice, untilMs, latest, onHash);
                  } else {
                    addBlob(() -> encodeSlice(slice), onHash);
                  }
                }));
  }

  private byte[] encodeSlice(HistorySlice slice) {
    return Compression.compress(slice.finishHistory().createSnapshot().encode(supportsPrefixSets));
  }

  private void encodeOpenEvents(Consumer<ContentHash> onHash) {
    sources.openEvents.loadStates(
        endMs, requireValue("a page of a feed", states -> addBlob(states::encode, onHash)));
  }

  private void encodeTopology(Consumer<ArchivePage.StoredTopology> onTopology) {
    Optional<ArchivePage.StoredTopology> previous =
        sources.state.getArchive().findPreviousPage(startMs).map(ArchivePage::topology);
    if (previous.isPresent() && previous.get().hash().equals(topologyHash)) {
      onTopology.accept(previous.get());
      return;
    }
    fetchBlob(
        topologyHash,
        blob ->
            previous.ifPresentOrElse(
                stored -> encodeDelta(stored.baseHash(), blob, onTopology),
                () -> onTopology.accept(startBase(blob))));
  }

  private void encodeDelta(
      ContentHash baseHash, byte[] blob, Consumer<ArchivePage.StoredTopology> onTopology) {
    Consumer<byte[]> onDelta =
        delta ->
            onTopology.accept(
                delta.length > blob.length / 2
                    ? startBase(blob)
                    : new ArchivePage.StoredTopology(topologyHash, baseHash, recordBlob(delta)));
    fetchBlob(
        baseHash,
        base ->
            runJob(
                () ->
                    Compression.compressDelta(
                        Compression.decompress(base), Compression.decompress(blob)),
                onDelta));
  }

  /** The state retains the blob of a recent topology, so it needs no replication. */
  private ArchivePage.StoredTopology startBase(byte[] blob) {
    byteCount += blob.length;
    return new ArchivePage.StoredTopology(topologyHash, topologyHash, null);
  }

  private void fetchBlob(ContentHash hash, Consumer<byte[]> onBlob) {
    sources.blobs.fetch(hash, onBlob, onFailure);
  }

  private void addBlob(Supplier<byte[]> encoder, Consumer<ContentHash> onHash) {
    runJob(encoder, blob -> onHash.accept(recordBlob(blob)));
  }

  /** A blob that cannot be decoded must not halt one leader after the other. */
  private <T> void runJob(Supplier<T> work, Consumer<T> onResult) {
    sources.loop.<Runnable>offload(
        () -> {
          try {
            T result = work.get();
            return () -> onResult.accept(result);
          } catch (RuntimeException failure) {
            return () -> onFailure.accept(failure.toString());
          }
        },
        Runnable::run);
  }

  private ContentHash recordBlob(byte[] blob) {
    newBlobs.add(blob);
    byteCount += blob.length;
    return ContentHash.of(blob);
  }

  private <T> Consumer<Optional<T>> requireValue(String description, Consumer<T> onValue) {
    return value ->
        value.ifPresentOrElse(
            onValue, () -> onFailure.accept("no reachable node has " + description));
  }
}
