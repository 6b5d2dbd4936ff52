package io.waveline.coverage;

import io.waveline.common.IpAddress;
import io.waveline.coverage.SourceAssignment.Delivery;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.window.AnalysisSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that coverage remembers of one exporter, and its observations in the present window. */
final class ExporterState {
  /** How long a transient stream, or an exporter outside the inventory, is remembered. */
  private static final int STREAM_TIMEOUT_SECONDS = 600;

  final IpAddress address;

  /** Ordered by protocol. */
  final List<StreamModel> streams = new ArrayList<>(1);

  /** Ordered by source. */
  final List<SourceModel> models = new ArrayList<>(1);

  /** Absent until another switch has reported a flow of its hosts. */
  @Nullable RackTraffic rack;

  /** The switch index in the present window, or {@link Topology#NONE}. */
  int device;

  /**
   * Whether the inventory expects no records from the switch, because it is not listed or has no
   * sampling mode. Such a switch keeps no history, so its silence is not loss.
   */
  boolean isRetired;

  ExporterState(IpAddress address) {
    this.address = address;
  }

  /** The first phase: advances the streams by the sorted {@code tallies}, and adds to the sums. */
  void observeWindow(List<StreamTally> tallies, WindowInputs inputs, CoverageSums sums) {
    Topology topology = inputs.context().topology();
    device = topology.findSwitch(address);
    isRetired =
        device == Topology.NONE || topology.getDevice(device).samplingMode() == SamplingMode.NONE;
    if (isRetired) {
      models.clear();
    }
    models.forEach(SourceModel::advanceWindow);
    List<Delivery> deliveries = matchTallies(tallies);
    if (hasSeveralSources()) {
      new SourceAssignment(streams, deliveries, models).assignSources();
    }
    for (Delivery delivery : deliveries) {
      observeStream(delivery.stream(), delivery.tally(), inputs.fabric());
    }
    boolean isPeer = !isRetired && !inputs.maintained().containsDevice(device);
    double excessRate = 0;
    for (SourceModel model : models) {
      model.observeWindow(inputs.fabric());
      closeSource(model, inputs);
      excessRate += model.observation.rate - model.baseRate;
    }
    // The rise of such an exporter's other sources may be a failover.
    boolean hasStoppedSource =
        models.size() > 1 && models.stream().anyMatch(SourceModel::mayHaveJustStopped);
    for (int index = 0; isPeer && index < models.size(); index++) {
      sums.addSource(models.get(index), topology, device, !hasStoppedSource);
    }
    if (models.isEmpty()) {
      rack = null;
    } else if (rack == null && inputs.remoteRecords().getSample(device).count() > 0) {
      rack = new RackTraffic(address);
    }
    if (rack != null && isPeer && hasRecords()) {
      rack.addToSums(inputs.remoteRecords(), device, excessRate, sums);
    }
  }

  boolean hasRecords() {
    for (SourceModel model : models) {
      if (model.observation.messageCount > 0) {
        return true;
      }
    }
    return false;
  }

  /** Sets the trailing edge of {@code model} from the next message of its latest stream. */
  private void closeSource(SourceModel model, WindowInputs inputs) {
    SourceObservation.Edge edge = model.observation.trailing;
    edge.toSecond = StreamTally.WINDOW_SECONDS + inputs.headers().horizonMs() / 1000;
    List<ClosingHeaders.Header> headers = inputs.headers().listHeaders(address);
    if (headers.isEmpty()) {
      return;
    }
    // Another port or domain may continue the stream, unless it belongs to another source.
    streams.stream()
        .filter(stream -> stream.sourceIndex == model.source.index())
        .max(
            Comparator.comparing(StreamModel::hasCarriedRecords)
                .thenComparingInt(stream -> stream.lastRecordSecond))
        .ifPresent(
            latest ->
                latest.closeEdge(
                    headers.stream()
                        .filter(header -> header.key().protocol() == latest.key.protocol())
                        .filter(
                            header ->
                                streams.stream()
                                    .noneMatch(
                                        other ->
                                            !other.equals(latest)
                                                && other.key.equals(header.key())))
                        .toList(),
                    inputs.fabric(),
                    edge));
  }

  void removeSource(Source source) {
    models.removeIf(model -> model.source.equals(source));
  }

  /** An established stream is kept, because its next sequence number can prove an idle period. */
  void removeExpired(AnalysisSettings settings) {
    long timeoutSeconds =
        device == Topology.NONE
            ? STREAM_TIMEOUT_SECONDS
            : settings.silentExporterTimeoutMs() / 1000;
    streams.removeIf(
        stream ->
            stream.getIdleSeconds() > STREAM_TIMEOUT_SECONDS
                && (!stream.isEstablished() || stream.getIdleSeconds() > timeoutSeconds));
    models.removeIf(model -> model.silentSeconds > timeoutSeconds);
  }

  private boolean hasSeveralSources() {
    return (!models.isEmpty() && models.getLast().source.index() > 0)
        || (streams.size() > 1 && streams.stream().filter(StreamModel::isEstablished).count() > 1);
  }

  private List<Delivery> matchTallies(List<StreamTally> tallies) {
    for (StreamModel stream : streams) {
      stream.advanceWindow();
    }
    List<Delivery> deliveries = new ArrayList<>(tallies.size());
    for (List<StreamTally> group : StreamTally.groupByProtocol(tallies)) {
      int start = findFirstStream(group.getFirst().key.protocol());
      int end = findFirstStream(group.getFirst().key.protocol() + 1);
      new ExporterStreams(streams.subList(start, end))
          .matchTallies(group, this::removeSource, deliveries);
    }
    return deliveries;
  }

  /** Returns the index of the first stream with at least {@code protocol}. */
  private int findFirstStream(int protocol) {
    int index = 0;
    while (index < streams.size() && streams.get(index).key.protocol() < protocol) {
      index++;
    }
    return index;
  }

  private void observeStream(StreamModel stream, StreamTally tally, FabricModel fabric) {
    // A stream of counter samples alone says nothing about flow export.
    boolean isFlowExport =
        tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS
            || stream.hasCarriedRecords()
            || stream.showsRecords(tally);
    // A transient stream says nothing about the other streams of its source.
    boolean representsSource =
        stream.isEstablished()
            || streams.stream()
                .filter(other -> other.sourceIndex == stream.sourceIndex)
                .noneMatch(other -> other.hasCarriedRecords() && !other.equals(stream));
    stream.observe(
        tally,
        fabric,
        representsSource,
        isFlowExport ? getOrAddModel(stream.sourceIndex).observation : new SourceObservation());
  }

  private SourceModel getOrAddModel(int sourceIndex) {
    int position = 0;
    while (position < models.size() && models.get(position).source.index() < sourceIndex) {
      position++;
    }
    if (position == models.size() || models.get(position).source.index() > sourceIndex) {
      models.add(position, new SourceModel(new Source(address, sourceIndex)));
    }
    return models.get(position);
  }
}
