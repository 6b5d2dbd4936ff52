package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.CopyStore;
import io.waveline.consensus.Lease;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blob store on local files and a tree of peers, with repair and garbage collection. */
public final class ReplicatedBlobStore implements BlobStore, CopyStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedBlobStore.class);
  private static final long MAINTENANCE_PERIOD_MS = 3_000;
  private static final int MAX_CONCURRENT_REPAIRS = 4;

  /** Smaller blobs are hashed and cut in less time than they would wait for a compute thread. */
  private static final int MIN_OFFLOADED_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Membership membership;
  private final LocalBlobs localBlobs;
  private final LocalFragments localFragments;
  private final BlobTree tree;
  private final BlobDisperser disperser;
  private final BlobFetcher fetcher;
  private final Set<ContentHash> lostHashes = new HashSet<>();
  private @Nullable Supplier<? extends Collection<ContentHash>> retainedBlobs;
  private Predicate<ContentHash> isOmitted = _ -> false;
  private Iterator<ContentHash> remainingRepairs = Collections.emptyIterator();
  private Set<ContentHash> previouslyMissing = Set.of();
  private Set<ContentHash> damagedHashes = Set.of();
  private int activeRepairCount;
  private boolean complete;

  private boolean firstPassEnded;
  private boolean caughtUp;

  private ReplicatedBlobStore(
      Environment environment, PeerMessenger messenger, Membership membership) throws IOException {
    this.loop = environment.loop();
    this.membership = membership;
    this.localBlobs = new LocalBlobs(loop, new BlobFiles(environment.disk()));
    this.localFragments = new LocalFragments(environment);
    this.tree = new BlobTree(loop, messenger, membership, localBlobs, localFragments);
    RecentBlobs recentBlobs = new RecentBlobs();
    this.disperser = new BlobDisperser(loop, messenger, membership, tree, recentBlobs);
    this.fetcher =
        new BlobFetcher(
            loop,
            messenger,
            membership,
            localBlobs,
            localFragments,
            recentBlobs,
            hash -> listDispersedBlobs().contains(hash));
  }

  public static BlobStore start(
      Environment environment, PeerMessenger messenger, Membership membership) throws IOException {
    ReplicatedBlobStore store = new ReplicatedBlobStore(environment, messenger, membership);
    messenger.setHandler(Channel.BLOB, store::handleMessage);
    environment.loop().scheduleRepeating(MAINTENANCE_PERIOD_MS, store::runMaintenance);
    membership.addCopyStore(store);
    return store;
  }

  @Override
  public void replicate(List<byte[]> blobs, Consumer<Lease> onSuccess, Consumer<String> onFailure) {
    long size = blobs.stream().mapToLong(blob -> blob.length).sum();
    if (size > MAX_BYTES) {
      throw new IllegalArgumentException(
          "blobs of " + size + " bytes exceed the limit of " + MAX_BYTES);
    }
    Lease lease = new Lease(membership.getLogTimeMs() + Lease.DURATION_MS);
    Consumer<BlobBundle> sendBundle =
        bundle -> tree.replicate(bundle, lease, () -> onSuccess.accept(lease), onFailure);
    if (size < MIN_OFFLOADED_BYTES) {
      sendBundle.accept(BlobBundle.of(blobs));
    } else {
      loop.offload(() -> BlobBundle.of(blobs), sendBundle);
    }
  }

  @Override
  public void disperse(byte[] blob, Consumer<Lease> onSuccess, Consumer<String> onFailure) {
    if (!disperser.isLikelyToSucceed()) {
      replicate(List.of(blob), onSuccess, onFailure);
      return;
    }
    Lease lease = new Lease(membership.getLogTimeMs() + Lease.DURATION_MS);
    disperser.disperseBlob(
        blob,
        lease,
        succeeded -> {
          if (succeeded) {
            onSuccess.accept(lease);
          } else {
            replicate(List.of(blob), onSuccess, onFailure);
          }
        });
  }

  @Override
  public void fetch(ContentHash hash, Consumer<byte[]> onSuccess, Consumer<String> onFailure) {
    fetcher.fetch(
        hash,
        result ->
            result
                .content()
                .ifPresentOrElse(
                    onSuccess, () -> onFailure.accept("no reachable node has blob " + hash)));
  }

  @Override
  public void setRetainedBlobs(Supplier<? extends Collection<ContentHash>> retainedBlobs) {
    this.retainedBlobs = retainedBlobs;
  }

  @Override
  public void setOmittedBlobs(Predicate<ContentHash> isOmitted) {
    this.isOmitted = isOmitted;
  }

  @Override
  public boolean isComplete() {
    return complete;
  }

  @Override
  public boolean isLost(ContentHash hash) {
    return lostHashes.contains(hash) && !localBlobs.isValid(hash);
  }

  @Override
  public boolean isCaughtUp() {
    return caughtUp;
  }

  @Override
  public long getStoredBytes() {
    return localBlobs.getStoredBytes() + localFragments.getStoredBytes();
  }

  @Override
  public void fetchMissingCopies(Consumer<Boolean> onFinished) {
    reportLostFiles(() -> startCatchUp(onFinished));
  }

  @Override
  public void verifyCopies(Runnable onFinished) {
    Set<ContentHash> retained =
        new LinkedHashSet<>(retainedBlobs == null ? List.of() : retainedBlobs.get());
    reportLoss(
        onResult -> localBlobs.detectDamagedFiles(retained, onResult),
        onResult -> localFragments.detectDamagedFiles(retained, onResult),
        () -> {
          retained.removeIf(
              hash ->
                  !localBlobs.hasEntry(hash)
                      && (!lostHashes.contains(hash) || isOmitted.test(hash)));
          retained.removeIf(localBlobs::isValid);
          damagedHashes = retained;
          onFinished.run();
        });
  }

  @Override
  public Optional<String> findUnrepairedDamage() {
    Set<ContentHash> dispersed = listDispersedBlobs();
    return (retainedBlobs == null ? List.<ContentHash>of() : retainedBlobs.get())
        .stream()
            .filter(damagedHashes::contains)
            .filter(hash -> !localBlobs.isValid(hash) && !dispersed.contains(hash))
            .findFirst()
            .map("blobs/%s is missing or corrupt, and no reachable node has a copy"::formatted);
  }

  private void handleMessage(PeerMessage message) {
    BinaryReader reader = message.createReader();
    int type = reader.readByte();
    switch (type) {
      case BlobTree.PUSH -> tree.handlePush(message, reader);
      case BlobTree.REPORT -> tree.handleReport(reader);
      case BlobFetcher.FETCH -> fetcher.handleRequest(message, reader);
      default -> throw new InvalidInputException("unknown blob message type " + type);
    }
  }

  /** On an intact disk, verifying the existing files is left to maintenance, as it is slow. */
  private void startCatchUp(Consumer<Boolean> onFinished) {
    Set<ContentHash> dispersed = listDispersedBlobs();
    Predicate<ContentHash> isPresent =
        membership.areCopiesMissing() ? localBlobs::isValid : localBlobs::hasFile;
    List<ContentHash> missing =
        retainedBlobs == null
            ? List.of()
            : retainedBlobs.get().stream()
                .filter(hash -> !isPresent.test(hash) && !dispersed.contains(hash))
                .toList();
    new BlobCatchUp(
            membership,
            fetcher,
            localBlobs,
            missing,
            succeeded -> {
              firstPassEnded = true;
              caughtUp |= succeeded;
              onFinished.accept(succeeded);
            })
        .startFetches();
  }

  private void reportLostFiles(Runnable onFinished) {
    reportLoss(localBlobs::detectLostFiles, localFragments::detectLostFiles, onFinished);
  }

  private void reportLoss(
      Consumer<Consumer<Boolean>> detectLostBlobs,
      Consumer<Consumer<Boolean>> detectLostFragments,
      Runnable onFinished) {
    detectLostBlobs.accept(
        blobsLost ->
            detectLostFragments.accept(
                fragmentsLost -> {
                  if (blobsLost || fragmentsLost) {
                    membership.reportLostCopies();
                  }
                  onFinished.run();
                }));
  }

  private void runMaintenance() {
    reportLostFiles(() -> {});
    if (retainedBlobs == null || !firstPassEnded || !membership.isReady()) {
      return;
    }
    Set<ContentHash> retained = new LinkedHashSet<>(retainedBlobs.get());
    long logTimeMs = membership.getLogTimeMs();
    // A ready node's log time lags the leader's by seconds; the second duration covers that.
    Lease longestLease = new Lease(logTimeMs + 2 * Lease.DURATION_MS);
    localBlobs.collectGarbage(retained, logTimeMs, longestLease);
    localBlobs.scrubNextFile();
    localFragments.maintainFiles(retained, logTimeMs, longestLease);
    Set<ContentHash> dispersed = listDispersedBlobs();
    List<ContentHash> missing =
        retained.stream()
            .filter(hash -> !localBlobs.isValid(hash) && !dispersed.contains(hash))
            .toList();
    complete = missing.stream().allMatch(isOmitted);
    // A fragment may still be on its way, and its replacement would be the whole blob.
    remainingRepairs =
        missing.stream()
            .filter(hash -> localFragments.isEmpty() || previouslyMissing.contains(hash))
            .toList()
            .iterator();
    previouslyMissing = Set.copyOf(missing);
    lostHashes.retainAll(previouslyMissing);
    startRepairs();
  }

  /** After a change of the voters, a majority may lack fragments, so each node needs the whole. */
  private Set<ContentHash> listDispersedBlobs() {
    return localFragments.listBlobs(Fragment.hashVoters(Fragment.listVoterIds(membership)));
  }

  private void startRepairs() {
    while (activeRepairCount < MAX_CONCURRENT_REPAIRS && remainingRepairs.hasNext()) {
      activeRepairCount++;
      ContentHash hash = remainingRepairs.next();
      fetcher.fetch(
          hash,
          result -> {
            if (result.isLost() && lostHashes.add(hash) && !isOmitted.test(hash)) {
              LOGGER.error(
                  "blobs/{} is missing or corrupt, and no reachable node has a copy", hash);
            }
            activeRepairCount--;
            startRepairs();
          });
    }
  }
}
