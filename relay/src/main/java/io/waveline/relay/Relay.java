package io.waveline.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.flow.LeaseToken;
import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.protocol.Placement;
import io.waveline.protocol.SenderNames;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.client.ClusterSeeds;
import io.waveline.protocol.client.DatagramBlock;
import io.waveline.protocol.sender.BlockingSender;
import io.waveline.protocol.sender.FormerExporters;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.Sender;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop.IoWork;
import io.waveline.runtime.Network;
import io.waveline.runtime.security.Credentials;
import io.waveline.runtime.system.FileDisk;
import io.waveline.runtime.system.SystemRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running relay, standalone or inside a node. */
public final class Relay implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Relay.class);
  private static final String TEMPLATES_FILE = "templates";
  private static final String PLACEMENT_FILE = "placement";
  private static final String EXPORTERS_FILE = "exporters";
  private static final String FORMER_EXPORTERS_FILE = "former-exporters";
  private static final String SENDER_ID_FILE = "sender-id";
  private static final String LEASE_TOKEN_FILE = "lease-token";
  private static final long TOKEN_SAVE_INTERVAL_MS = 60_000;

  /** Has a checksum, unlike a chunk's version. Its own format must never change. */
  private static final String SPOOL_VERSION_FILE = "spool-version";

  private static final byte[] SPOOL_VERSION = {SpoolChunk.VERSION};
  static final String STATUS_FILE = "status.json";
  private static final long MAINTENANCE_INTERVAL_MS = 1_000;
  private static final long LATE_WARNING_INTERVAL_US = 600_000_000;
  private static final long FLUSH_TIMEOUT_MS = 1_000;

  /** After this time the metrics advance without waiting for the disk. */
  private static final long SYNC_TIMEOUT_MS = 5_000;

  /** The discovery is repeated after each such interval without a commit. */
  private static final long DISCOVERY_INTERVAL_MS = 7_000;

  /** About 2 s of datagrams at 4M records/s. Blocks are allocated only when the queue grows. */
  private static final long MAX_RECEIVE_QUEUE_BYTES = 512 << 20;

  /** One iteration of a thread's loop. */
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  /**
   * How a relay finds its cluster.
   *
   * @param target the configured value that names the cluster
   * @param httpAddresses the nodes that {@code request} asks
   */
  public record Discovery(
      String target, List<Endpoint> httpAddresses, IoWork<ClusterSeeds> request) {}

  private record SenderState(
      long resolvedMs, long committedMs, long bufferedBytes, long historyId) {
    SenderState(Sender sender) {
      this(
          sender.getResolvedMs(),
          sender.getCommittedMs(),
          sender.getBufferedBytes(),
          sender.getHistoryId());
    }
  }

  private final OutcomeCounts counts = new OutcomeCounts();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final CountDownLatch inventorySignal = new CountDownLatch(1);
  private final DiskWorker maintenanceWorker = new DiskWorker(SYNC_TIMEOUT_MS);
  private final ClusterLocator locator;
  private final FileChannel lockFile;
  private final Disk disk;
  private final Spool spool;
  private final Intake intake;
  private final UdpReceiver receiver;
  private final LeaseTokenClock tokenClock;
  private final SystemRuntime runtime;
  private final Network network;
  private final Forwarder forwarder;
  private final Thread forwarderThread;
  private final List<Thread> threads;
  private volatile @Nullable Placement placement;
  private volatile RelayStatus status;
  private volatile Frame.Exporters exporters;
  private volatile FormerExporters formerExporters;
  private FormerExporters savedFormerExporters;
  private @Nullable Placement savedPlacement;
  private long savedExportersVersion;
  private final ProgressTimers progress = new ProgressTimers(System.nanoTime() / 1_000_000);
  private long nextSpoolWriteUs = Long.MIN_VALUE;
  private final String name;
  private long savedSenderId;
  private long savedToken;
  private byte @Nullable [] savedTemplates;
  private boolean isSpoolVersionSaved;
  private boolean isMaintenanceFailing;

  /**
   * Binds the sockets and starts forwarding.
   *
   * @param discovery the first start waits for it; later ones use the saved placement, so that they
   *     need no running cluster, and call it in the background.
   */
  public static Relay start(
      RelayConfig config,
      Path dataDirectory,
      @Nullable Credentials credentials,
      Discovery discovery)
      throws IOException {
    return start(config, dataDirectory, credentials, discovery, 0, SystemRuntime::getNetwork);
  }

  /**
   * Starts a relay that delivers through the network that {@code networkFactory} returns.
   *
   * @param reservedBytes the free space that the spool leaves to an analyzer on the same disk
   */
  public static Relay start(
      RelayConfig config,
      Path dataDirectory,
      @Nullable Credentials credentials,
      Discovery discovery,
      long reservedBytes,
      Function<SystemRuntime, Network> networkFactory)
      throws IOException {
    Disk disk = new FileDisk(dataDirectory);
    FileChannel lockFile = FileChannel.open(dataDirectory.resolve("lock"), CREATE, WRITE);
    try {
      if (lockFile.tryLock() == null) {
        throw new InvalidInputException(dataDirectory + ": another relay is using this directory");
      }
      return new Relay(
          config, disk, lockFile, credentials, discovery, reservedBytes, networkFactory);
    } catch (IOException | RuntimeException failure) {
      lockFile.close();
      throw failure;
    }
  }

  Relay(
      RelayConfig config,
      Disk disk,
      FileChannel lockFile,
      @Nullable Credentials credentials,
      Discovery discovery,
      long reservedBytes,
      Function<SystemRuntime, Network> networkFactory)
      throws IOException {
    this.disk = disk;
    this.lockFile = lockFile;
    byte[] spoolVersion = StateFiles.read(disk, SPOOL_VERSION_FILE);
    isSpoolVersionSaved = Arrays.equals(spoolVersion, SPOOL_VERSION);
    boolean isDiskCorrupt = spoolVersion == null && disk.exists(SPOOL_VERSION_FILE);
    spool =
        new Spool(
            disk,
            config.resolveSpoolBytes(),
            reservedBytes,
            !isSpoolVersionSaved && !isDiskCorrupt);
    intake =
        new Intake(
            config.resolveAdmissionSettings(),
            new CaptureClock(UdpReceiver.getMonotonicUs(), measureSystemOffsetUs()),
            StateFiles.read(disk, TEMPLATES_FILE),
            spool,
            counts,
            this::restartSender);
    Placement saved =
        readFrame(disk, PLACEMENT_FILE) instanceof Frame.PlacementReply reply
            ? reply.placement()
            : null;
    exporters =
        readFrame(disk, EXPORTERS_FILE) instanceof Frame.Exporters listed
            ? listed
            : Frame.Exporters.NONE;
    byte[] former = StateFiles.read(disk, FORMER_EXPORTERS_FILE);
    savedFormerExporters = former == null ? FormerExporters.NONE : FormerExporters.decode(former);
    formerExporters = savedFormerExporters;
    name = SenderNames.resolveName(config.name());
    byte[] previousSenderId = StateFiles.read(disk, SENDER_ID_FILE);
    locator = new ClusterLocator(disk, discovery);
    if (saved == null) {
      locator.discoverSeeds();
    }
    long heapBytes = Runtime.getRuntime().maxMemory();
    byte[] token = StateFiles.read(disk, LEASE_TOKEN_FILE);
    savedToken = token == null ? LeaseToken.NONE : new BinaryReader(token).readLong();
    tokenClock = new LeaseTokenClock(savedToken, UdpReceiver.getMonotonicUs() / 1000);
    receiver =
        new UdpReceiver(
            config.resolveEndpoints(),
            Math.min(MAX_RECEIVE_QUEUE_BYTES, heapBytes / 8),
            savedToken);
    status =
        new RelayStatus(
            0,
            null,
            counts.getSnapshot(),
            spool.getSizeBytes(),
            0,
            spool.getArchivedBytes(),
            0,
            null,
            0,
            null,
            null,
            List.of());
    if (saved != null) {
      setPlacement(saved);
    }
    runtime = new SystemRuntime("relay", 1, credentials);
    network = networkFactory.apply(runtime);
    forwarder = new Forwarder(spool, counts, runtime.getLoop(), this::createSender);
    if (previousSenderId != null) {
      forwarder.replaceSender(new BinaryReader(previousSenderId).readLong());
    }
    if (saved != null) {
      locator.probeSavedNodes(
          runtime.getLoop(), network, saved.getNodes(), () -> forwarder.getSender().getSender());
    }
    forwarderThread = startThread("forwarder", () -> forwarder.forwardNextChunk(intake));
    threads =
        List.of(
            startThread("receiver", receiver::readSocketsIfOverdue),
            startThread("intake", this::decodeNextBlock),
            startThread("maintenance", this::awaitAndMaintain));
    Thread.ofPlatform().daemon().name("relay-discovery").start(this::repeatDiscovery);
    LOGGER.info("relay is listening for UDP on {}", receiver.getEndpoints());
  }

  /** Returns the bound UDP endpoints. */
  public List<Endpoint> getEndpoints() {
    return receiver.getEndpoints();
  }

  /** Returns the status as of at most a second ago. */
  public RelayStatus getStatus() {
    return status;
  }

  /**
   * Spools, syncs and tries to forward everything that was received. The next start forwards what
   * remains.
   */
  @Override
  public synchronized void close() throws IOException {
    if (stopSignal.getCount() == 0) {
      return;
    }
    stopSignal.countDown();
    inventorySignal.countDown();
    spool.stopReader();
    try (lockFile;
        receiver;
        runtime;
        Closeable _ = forwarder::close) {
      for (Thread thread : threads) {
        thread.join();
      }
      receiver.drainBlocks().forEach(this::decodeBlock);
      receiver.receiveBlocks();
      receiver.drainBlocks().forEach(this::decodeBlock);
      intake.finish();
      flushForwarder();
      maintenanceWorker.awaitIdle();
      spool.close();
      updateStatus(readSenderState());
      saveState();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void flushForwarder() throws InterruptedException {
    Thread flusher =
        Thread.ofPlatform()
            .daemon()
            .name("relay-flush")
            .start(
                () -> {
                  try {
                    forwarderThread.join();
                    forwarder.flushSpool(intake);
                  } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                  }
                });
    flusher.join(FLUSH_TIMEOUT_MS);
    forwarder.close();
    flusher.join();
  }

  private void decodeNextBlock() throws InterruptedException {
    inventorySignal.await();
    DatagramBlock block = receiver.takeBlock();
    decodeBlock(block);
    // A write and the forwarder's wake-up cost the same for any number of blocks.
    if (block.getEndUs() >= nextSpoolWriteUs && !receiver.hasQueuedBlock()) {
      nextSpoolWriteUs = UdpReceiver.getIntervalEndUs(block.getEndUs());
      intake.flushMessages();
      spool.writeDeferredChunks();
    }
    receiver.recycleBlock(block);
  }

  private void decodeBlock(DatagramBlock block) {
    Inventory inventory = getInventory();
    if (inventory != null) {
      intake.processBlock(block, UdpReceiver.getMonotonicUs(), measureSystemOffsetUs(), inventory);
    }
  }

  private @Nullable Inventory getInventory() {
    Placement current = placement;
    return current == null ? null : new Inventory(current, exporters, formerExporters.exporters());
  }

  private BlockingSender createSender() {
    BlockingSender sender =
        new BlockingSender(
            runtime.getLoop(),
            network,
            List.of(),
            BlockingSender.getDefaultBufferBytes(),
            new OutcomeRecorder());
    runtime.getLoop().execute(() -> sender.getSender().setName(name));
    runtime.getLoop().execute(sender.getSender()::subscribeToExporters);
    runtime
        .getLoop()
        .execute(() -> sender.getSender().setLiveWatermarkSource(intake::getSpooledWatermarkMs));
    locator.directSender(runtime.getLoop(), sender.getSender(), placement);
    return sender;
  }

  private void restartSender() {
    forwarder.handleBackwardStep(UdpReceiver.getMonotonicUs());
  }

  private void awaitAndMaintain() throws InterruptedException {
    if (stopSignal.await(MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
      return;
    }
    receiver.setLeaseToken(
        tokenClock.getToken(UdpReceiver.getMonotonicUs() / 1000, System.currentTimeMillis()));
    try {
      SenderState state = readSenderState();
      updateStatus(state);
      spool.deleteResolvedFiles(state.resolvedMs());
      maintenanceWorker.runAction(
          () -> {
            spool.sync();
            locator.saveHistory(state.historyId());
            saveState();
          });
      isMaintenanceFailing = false;
    } catch (IOException failure) {
      if (!isMaintenanceFailing) {
        LOGGER.warn("cannot update the relay's data directory: {}", failure.toString());
      }
      isMaintenanceFailing = true;
    }
  }

  private SenderState readSenderState() throws IOException {
    return runtime.call(() -> new SenderState(forwarder.getSender().getSender()));
  }

  private void updateStatus(SenderState state) {
    long droppedBytes = spool.getDroppedBytes();
    if (droppedBytes > 0 && status.droppedSpoolBytes() == 0) {
      LOGGER.warn(
          "the spool has dropped {} bytes: the oldest at its bound, or a file's end that a power loss or the disk damaged",
          droppedBytes);
    }
    progress.addSample(
        System.nanoTime() / 1_000_000,
        intake.getDatagramCount(),
        counts
            .getSnapshot()
            .getOrDefault(OutcomeCounts.ACKED, OutcomeCounts.Count.ZERO)
            .messageCount());
    status =
        new RelayStatus(
            intake.getDatagramCount(),
            receiver.readDropCount(),
            counts.getSnapshot(),
            spool.getSizeBytes(),
            droppedBytes,
            spool.getArchivedBytes(),
            state.bufferedBytes(),
            state.committedMs() == Frame.NO_TIME ? null : state.committedMs(),
            intake.getClockErrorMs(),
            progress.getSilentMs(),
            progress.getUnacknowledgedMs(),
            intake.getProblems());
  }

  private void saveState() throws IOException {
    if (!isSpoolVersionSaved) {
      StateFiles.write(disk, SPOOL_VERSION_FILE, SPOOL_VERSION);
      isSpoolVersionSaved = true;
    }
    // Until this sender has reached the cluster, the previous one is still the one to replace.
    BlockingSender sender = forwarder.getSender();
    long senderId = sender.getSender().getSenderId();
    if (senderId != savedSenderId && sender.hasReachedCluster()) {
      StateFiles.write(disk, SENDER_ID_FILE, new BinaryWriter().writeLong(senderId).toByteArray());
      savedSenderId = senderId;
    }
    // A relay that starts while the cluster is down has only the saved token.
    long token = receiver.getLeaseToken();
    if (LeaseToken.getHistoryTag(token) != LeaseToken.getHistoryTag(savedToken)
        || LeaseToken.getCommittedMs(token)
            >= LeaseToken.getCommittedMs(savedToken) + TOKEN_SAVE_INTERVAL_MS) {
      StateFiles.write(disk, LEASE_TOKEN_FILE, new BinaryWriter().writeLong(token).toByteArray());
      savedToken = token;
    }
    Placement current = placement;
    Frame.Exporters listed = exporters;
    // Read after, and saved before, the inventory that replaces them.
    FormerExporters former = formerExporters;
    if (!former.equals(savedFormerExporters)) {
      StateFiles.write(disk, FORMER_EXPORTERS_FILE, former.encode());
      savedFormerExporters = former;
    }
    if (current != null && !current.equals(savedPlacement)) {
      StateFiles.write(disk, PLACEMENT_FILE, FrameCodec.encode(new Frame.PlacementReply(current)));
      savedPlacement = current;
    }
    if (listed.version() != savedExportersVersion) {
      StateFiles.write(disk, EXPORTERS_FILE, FrameCodec.encode(listed));
      savedExportersVersion = listed.version();
    }
    byte[] templates = intake.getTemplates();
    if (templates != null && !Arrays.equals(templates, savedTemplates)) {
      StateFiles.write(disk, TEMPLATES_FILE, templates);
      savedTemplates = templates;
    }
    disk.writeAtomically(STATUS_FILE, Json.MAPPER.writeValueAsBytes(status), new byte[] {'\n'});
  }

  private void setPlacement(Placement newPlacement) {
    placement = newPlacement;
    inventorySignal.countDown();
  }

  /** Without commits, the nodes may have been replaced or restored at other addresses. */
  private void repeatDiscovery() {
    try {
      boolean isStalled = false;
      boolean isStopped = false;
      while (!isStopped) {
        boolean isDue = isStalled || !locator.hasSeeds();
        boolean hasFailed = isDue && !locator.tryDiscoverSeeds();
        if (isDue && !hasFailed) {
          locator.directSender(runtime.getLoop(), forwarder.getSender().getSender(), placement);
        }
        Long committedMs = status.committedMs();
        isStopped =
            stopSignal.await(
                hasFailed ? MAINTENANCE_INTERVAL_MS : DISCOVERY_INTERVAL_MS, TimeUnit.MILLISECONDS);
        isStalled = Objects.equals(committedMs, status.committedMs());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Thread startThread(String name, Step step) {
    return Thread.ofPlatform().daemon().name("relay-" + name).start(() -> repeatUntilStopped(step));
  }

  private void repeatUntilStopped(Step step) {
    try {
      while (stopSignal.getCount() > 0) {
        step.run();
      }

    } catch (Throwable failure) {
      LOGGER.error("halting after an internal error", failure);
      Runtime.getRuntime().halt(1);
    }
  }

  private static @Nullable Frame readFrame(Disk disk, String path) throws IOException {
    byte[] content = StateFiles.read(disk, path);
    return content == null ? null : FrameCodec.decode(content);
  }

  private static long measureSystemOffsetUs() {
    return System.currentTimeMillis() * 1000 - UdpReceiver.getMonotonicUs();
  }

  private final class OutcomeRecorder implements SenderListener {
    private long nextWarningUs = Long.MIN_VALUE;

    @Override
    public void onOutcome(MessageBatch batch, Frame.Outcome outcome, long latencyMs) {
      if (outcome == Frame.Outcome.LATE && UdpReceiver.getMonotonicUs() >= nextWarningUs) {
        nextWarningUs = UdpReceiver.getMonotonicUs() + LATE_WARNING_INTERVAL_US;
        LOGGER.warn(
            "the window at {} ms was published without messages of this relay, which are late",
            batch.windowStartMs());
      }
      counts.add(OutcomeCounts.getStatus(outcome), batch.messageCount(), batch.recordCount());
    }

    @Override
    public void onSkippedSpan(SkippedSpan span) {
      spool.getArchive().addSpan(span);
    }

    @Override
    public void onBatchRefused(MessageBatch batch, String reason) {
      LOGGER.error("the cluster refused {} messages: {}", batch.messageCount(), reason);
      counts.add(OutcomeCounts.REFUSED, batch.messageCount(), batch.recordCount());
    }

    @Override
    public void onCommitted(long committedMs) {
      intake.recordCommit(committedMs);
      FormerExporters former = formerExporters;
      long monotonicMs = UdpReceiver.getMonotonicUs() / 1000;
      tokenClock.recordToken(LeaseToken.encode(former.historyId(), committedMs), monotonicMs);
      receiver.setLeaseToken(tokenClock.getToken(monotonicMs, System.currentTimeMillis()));
      formerExporters = former.applyCommit(committedMs);
    }

    @Override
    public void onHistory(long historyId) {
      spool.getArchive().clearSpans();
      if (historyId != formerExporters.historyId()) {
        Inventory inventory = getInventory();
        formerExporters =
            new FormerExporters(
                historyId,
                System.currentTimeMillis(),
                inventory == null ? Frame.Exporters.NONE : inventory.listExporters());
      }
    }

    @Override
    public void onMessageVersion(int maxVersion) {
      intake.setMaxMessageVersion(maxVersion);
    }

    @Override
    public void onExporters(Frame.Exporters newExporters) {
      exporters = newExporters;
    }

    @Override
    public void onPlacement(Placement newPlacement) {
      setPlacement(newPlacement);
    }
  }
}
