package io.waveline.server;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.archive.ArchiveReader;
import io.waveline.cluster.state.ArchivePage.StoredTopology;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.FenceLimiter;
import io.waveline.cluster.state.TopologyHistory;
import io.waveline.common.ContentHash;
import io.waveline.fabric.Topology;
import io.waveline.runtime.EventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets blocking threads use the {@link Analyzer}, which belongs to the event loop. An exception
 * from a query goes to the caller and does not halt the node.
 */
public final class NodeAccess {
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long OPERATION_TIMEOUT_MS = 120_000;

  private record Target(EventLoop loop, Analyzer analyzer, PublicationTracker publication) {}

  private final ArchiveReader archive = new ArchiveReader(this::loadBlob);
  private volatile @Nullable Target attached;

  /** Ends the start-up, during which every call throws {@link UnavailableException}. */
  public void attach(EventLoop loop, Analyzer analyzer) {
    PublicationTracker publication = new PublicationTracker(analyzer);
    loop.execute(publication::startTracking);
    attached = new Target(loop, analyzer, publication);
  }

  /** For use inside a query. */
  public PublicationTracker getPublication() {
    return Objects.requireNonNull(attached).publication();
  }

  /** See {@link Analyzer#getRefusal}. Requires {@link #attach}. */
  public Future<String> getRefusal() {
    return Objects.requireNonNull(attached).analyzer().getRefusal();
  }

  /** Returns the result of {@code query}, which must be immutable or a copy. */
  public <T> T query(Function<Analyzer, T> query) {
    return await(QUERY_TIMEOUT_MS, (node, callback) -> callback.accept(query.apply(node)));
  }

  /** Starts {@code operation} and returns what it passes to its callback. */
  public <T> T await(BiConsumer<Analyzer, Consumer<T>> operation) {
    return await(OPERATION_TIMEOUT_MS, operation);
  }

  /** Like {@link #await}, for an operation whose empty result means that a blob is unavailable. */
  public <T> T load(BiConsumer<Analyzer, Consumer<Optional<T>>> operation) {
    return requireHistory(await(operation));
  }

  /** Returns the topology of the next window. Requires that the cluster has one. */
  public Topology loadTopology() {
    return await(
        (analyzer, callback) ->
            analyzer
                .getRouting()
                .loadTopology(analyzer.getState().getNextWindowStartMs(), callback));
  }

  /** See {@link TopologyHistory#getNearestVersion}. */
  public StoredTopology getNearestTopologyVersion(long timeMs) {
    return query(analyzer -> new TopologyHistory(analyzer.getState()).getNearestVersion(timeMs));
  }

  /** Returns an archived, recent or scheduled topology. */
  public Topology loadTopology(StoredTopology version) {
    return this.<Optional<Topology>>query(
            analyzer ->
                Optional.ofNullable(
                    analyzer.getRouting().getTopologies().getIfPresent(version.hash())))
        .orElseGet(() -> archive.loadTopology(version));
  }

  public ArchiveReader getArchive() {
    return archive;
  }

  /** Returns empty if no reachable node has the blob. */
  public Optional<byte[]> fetchBlob(ContentHash hash) {
    return await(
        (analyzer, callback) ->
            analyzer
                .getBlobs()
                .fetch(
                    hash,
                    content -> callback.accept(Optional.of(content)),
                    _ -> callback.accept(Optional.empty())));
  }

  private byte[] loadBlob(ContentHash hash) {
    return requireHistory(fetchBlob(hash));
  }

  private static <T> T requireHistory(Optional<T> value) {
    return value.orElseThrow(
        () -> new UnavailableException("no reachable node has the requested history"));
  }

  /** Runs an operation that proposes a command; returns false if the command was refused. */
  public boolean commit(BiConsumer<Analyzer, Consumer<CommandResult>> operation) {
    return requireKnown(await(operation)) == CommandResult.ACCEPTED;
  }

  public boolean commit(Command command) {
    return commit((node, callback) -> node.getStateLog().propose(command, callback));
  }

  /** Blocks until a request may fence the attempt; see {@link FenceLimiter}. */
  public void awaitFenceAdmission() {
    this.<Boolean>await(
        (analyzer, callback) ->
            analyzer.getStateLog().getFenceLimiter().runWhenAdmitted(() -> callback.accept(true)));
  }

  public static CommandResult requireKnown(CommandResult result) {
    if (result == CommandResult.UNKNOWN) {
      throw new UnavailableException(
          "a majority did not confirm the change in time; repeat the request");
    }
    return result;
  }

  private <T> T await(long timeoutMs, BiConsumer<Analyzer, Consumer<T>> operation) {
    Target target = attached;
    if (target == null) {
      throw new UnavailableException("this node is starting");
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    target
        .loop()
        .execute(
            () -> {
              try {
                operation.accept(target.analyzer(), result::complete);
              } catch (RuntimeException failure) {
                result.completeExceptionally(failure);
              }
            });
    try {
      return result.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    } catch (TimeoutException timeout) {
      throw new UnavailableException("the node gave no result within " + timeoutMs + " ms");
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("the node is stopping");
    }
  }
}
