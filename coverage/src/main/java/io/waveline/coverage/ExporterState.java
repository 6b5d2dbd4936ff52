package io.waveline.coverage;

import io.waveline.common.IpAddress;
import io.waveline.coverage.PeerGroup.Peer;
import io.waveline.coverage.SourceAssignment.Delivery;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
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
  final List<ActivityModel> models = new ArrayList<>(1);

  /** The result of {@link #observeWindow}, in the order of {@link #models}. */
  final List<Peer> sources = new ArrayList<>(1);

  /** Absent until another switch has reported a flow of its hosts. */
  @Nullable RackTraffic rack;

  /** The switch index in the present window, or {@link Topology#NONE}. */
  int device;

  ExporterState(IpAddress address) {
    this.address = address;
  }

  /** Advances the streams by the sorted {@code tallies}, and adds the models of new sources. */
  void observeWindow(List<StreamTally> tallies, LostMessageSize lostSize, WindowContext context) {
    device = context.topology().findSwitch(address);
    boolean isRetired = isRetired(context);
    if (isRetired) {
      models.clear();
    }
    List<Delivery> deliveries = matchTallies(tallies);
    if (hasSeveralSources()) {
      new SourceAssignment(streams, deliveries, models).assignSources();
    }
    Int2ObjectMap<ExporterObservation> observations = new Int2ObjectArrayMap<>(1);
    for (Delivery delivery : deliveries) {
      observeStream(delivery.stream(), delivery.tally(), lostSize, observations);
    }
    sources.clear();
    for (ActivityModel model : models) {
      ExporterObservation observation = observations.get(model.source.index());
      if (observation == null) {
        observation = new ExporterObservation();
      }
      observation.device = device;
      observation.isRetired = isRetired;
      for (StreamModel stream : streams) {
        observation.spreadGapRecords +=
            stream.sourceIndex == model.source.index() ? stream.projectLostRecords() : 0;
      }
      sources.add(new Peer(model, observation));
    }
  }

  void removeSource(Source source) {
    models.removeIf(model -> model.source.equals(source));
    sources.removeIf(peer -> peer.model().source.equals(source));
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
    models.removeIf(model -> model.idleSeconds > timeoutSeconds);
  }

  /**
   * Returns whether the inventory expects no records from the switch, because it is not listed or
   * has no sampling mode. Such a switch keeps no history, so its silence is not loss.
   */
  private boolean isRetired(WindowContext context) {
    return device == Topology.NONE
        || context.topology().getDevice(device).samplingMode() == SamplingMode.NONE;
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

  private void observeStream(
      StreamModel stream,
      StreamTally tally,
      LostMessageSize lostSize,
      Int2ObjectMap<ExporterObservation> observations) {
    // A stream of counter samples alone says nothing about flow export.
    boolean isFlowExport =
        tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS
            || stream.hasCarriedRecords()
            || stream.showsRecords(tally, lostSize);
    // A transient stream says nothing about the other streams of its source.
    boolean representsSource =
        stream.isEstablished()
            || streams.stream()
                .filter(other -> other.sourceIndex == stream.sourceIndex)
                .allMatch(other -> other.hasCarriedRecords() == other.equals(stream));
    ExporterObservation observation =
        isFlowExport ? observations.get(stream.sourceIndex) : new ExporterObservation();
    if (observation == null) {
      observation = new ExporterObservation();
      observations.put(stream.sourceIndex, observation);
      observation.hasMissedFlush = getOrAddModel(stream.sourceIndex).hasMissedFlush();
      observation.maxFlushIntervalSeconds =
          getOrAddModel(stream.sourceIndex).getMaxFlushIntervalSeconds();
    }
    stream.observe(tally, lostSize, representsSource, observation);
  }

  private ActivityModel getOrAddModel(int sourceIndex) {
    int position = 0;
    while (position < models.size() && models.get(position).source.index() < sourceIndex) {
      position++;
    }
    if (position == models.size() || models.get(position).source.index() > sourceIndex) {
      models.add(position, new ActivityModel(new Source(address, sourceIndex)));
    }
    return models.get(position);
  }
}
