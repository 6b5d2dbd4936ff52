package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.IpAddress;
import io.waveline.coverage.SourceAssignment.Delivery;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.TransitSearch;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** The coverage part of the checkpoint, and the step that advances it by one window. */
public final class CoverageEstimator {
  /** How long a transient stream, or an exporter outside the inventory, is remembered. */
  private static final int STREAM_TIMEOUT_SECONDS = 600;

  /** Weight, in messages, of the fabric's datagram loss rate in one exporter's. */
  private static final double PRIOR_MESSAGE_COUNT = 5;

  private static final double MAX_LOSS_RATE = 0.9;

  /**
   * It has the sequence numbers that must not be counted again, so a new version must migrate it.
   */
  private static final Section STREAMS = new Section("streams", 5);

  private static final Section ACTIVITY = new Section("exporter_activity", 2);

  private final List<StreamModel> streams = new ArrayList<>();
  private final Map<Source, ActivityModel> models = new LinkedHashMap<>();
  private final IdleRacks idleRacks = new IdleRacks();
  private final CounterLoss counterLoss = new CounterLoss();

  /** The models in their order, with one observation for each. */
  private record Sources(
      List<ActivityModel> models,
      List<ExporterObservation> observations,
      Map<IpAddress, List<PeerGroup.Peer>> byAddress) {}

  /** Creates the state before the first window. */
  public CoverageEstimator() {}

  public static CoverageEstimator readFrom(Checkpoint checkpoint) {
    CoverageEstimator estimator = new CoverageEstimator();
    estimator.streams.addAll(readAnyVersion(checkpoint, STREAMS, StreamModel::readFrom));
    readAnyVersion(checkpoint, ACTIVITY, ActivityModel::readFrom)
        .forEach(model -> estimator.models.put(model.source, model));
    estimator.idleRacks.readFrom(checkpoint);
    estimator.counterLoss.readFrom(checkpoint);
    return estimator;
  }

  private static <T> List<T> readAnyVersion(
      Checkpoint checkpoint, Section latest, BiFunction<BinaryReader, Integer, T> readElement) {
    List<T> elements = new ArrayList<>();
    for (int version = 1; version <= latest.version(); version++) {
      Section section = new Section(latest.name(), version);
      checkpoint
          .readSection(
              section, reader -> reader.readList(_ -> readElement.apply(reader, section.version())))
          .ifPresent(elements::addAll);
    }
    return elements;
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(STREAMS, writer -> writer.writeList(streams, StreamModel::writeTo));
    checkpoint.writeSection(
        ACTIVITY, writer -> writer.writeList(models.values(), ActivityModel::writeTo));
    idleRacks.writeTo(checkpoint);
    counterLoss.writeTo(checkpoint);
  }

  public CountedSequences getCountedSequences() {
    CountedSequences counted = new CountedSequences();
    streams.forEach(stream -> stream.addCountedRuns(counted));
    return counted;
  }

  /** Estimates the window's coverage from {@code tallies}, which are sorted by stream. */
  public WindowCoverage advance(
      WindowContext context, List<StreamTally> tallies, RemoteRecords remoteRecords) {
    long windowSecond = context.startMs() / 1000;
    models.keySet().removeIf(source -> isRetired(source.address(), context));
    Sources sources = observeSources(tallies, context.topology(), windowSecond);
    List<ActivityModel> exporters = sources.models;
    List<ExporterObservation> observations = sources.observations;
    Map<IpAddress, List<PeerGroup.Peer>> sourcesByAddress = sources.byAddress;
    TransitSearch transit = new TransitSearch(context.routing());
    for (int index = 0; index < exporters.size(); index++) {
      checkContinuity(exporters.get(index), observations.get(index));
      locateSource(exporters.get(index), observations.get(index), context, transit);
    }
    idleRacks.updateModels(context.topology(), windowSecond, sourcesByAddress, remoteRecords);
    correctForLoss(observations);
    counterLoss.addTrailingLoss(observations);
    VolumeForecast forecast = new VolumeForecast(context.topology(), exporters, observations);
    LastSecondLoss.estimateAll(exporters, observations, forecast);
    TruncatedFlushes.estimateAll(exporters, observations, windowSecond);
    for (int index = 0; index < exporters.size(); index++) {
      ExporterObservation observation = observations.get(index);
      observation.expectedVolume = forecast.predictVolume(exporters.get(index), observation);
      observation.minVolume = forecast.predictMinVolume(exporters.get(index), observation);
      observation.peerLevelVolume =
          forecast.predictPeerLevelVolume(exporters.get(index), observation);
      observation.profile = forecast.getGroup(observation).profile;
      exporters.get(index).discountEndedSurge(observation);
    }
    idleRacks.correctForecasts(sourcesByAddress, remoteRecords.volumes);
    FabricTrend trend = FabricTrend.estimate(exporters, observations, windowSecond);
    ShortHistory shortHistory = new ShortHistory(exporters, observations, trend);
    List<TailEstimate> tails = createTails(exporters, observations, windowSecond, trend);
    TailEstimate.fitAll(tails);
    HiddenLoss.estimateAll(exporters, observations, windowSecond);

    CoverageBuilder builder = new CoverageBuilder(context.topology(), context.getMaintainedLinks());
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      double missingRecords =
          observation.missingRecords
              + observation.hiddenLossRecords
              + exporter.estimateOutageRecords(observation, windowSecond)
              + (observation.hiddenLossRecords > 0
                  ? tails.get(index).getExpectedRecords()
                  : tails.get(index).getMissingRecords());
      forecast.learnVolume(exporter, observation, exporter.isLearnable(windowSecond));
      exporter.learn(observation, tails.get(index), windowSecond);
      missingRecords += shortHistory.estimateRecords(exporter, observation, windowSecond);
      builder.addSource(exporter, observation, missingRecords);
    }
    removeExpired(context);
    return builder.build();
  }

  /** A switch that the routes have left has no flows to export, so its silence is no loss. */
  private static void locateSource(
      ActivityModel model,
      ExporterObservation observation,
      WindowContext context,
      TransitSearch transit) {
    observation.device = context.topology().findSwitch(model.source.address());
    observation.isInMaintenance = context.getMaintainedLinks().containsDevice(observation.device);
    boolean hasTail = observation.getTailSecond() < ActivityModel.WINDOW_SECONDS;
    if (observation.device != Topology.NONE && (hasTail || !model.wasRouted)) {
      boolean isRouted = transit.isOnAnyPath(observation.device);
      observation.isDrained = model.wasRouted && !isRouted;
      model.wasRouted |= isRouted;
      if (observation.isDrained) {
        model.markIdle(0);
      }
    }
  }

  private static void correctForLoss(List<ExporterObservation> observations) {
    double lostMessages = 0;
    double emittedMessages = 1;
    for (ExporterObservation observation : observations) {
      if (!observation.hidesLoss() && !observation.isInMaintenance) {
        lostMessages += observation.lostMessages;
        emittedMessages += observation.lostMessages + observation.messageCount;
      }
    }
    for (ExporterObservation observation : observations) {
      observation.correctForLoss(
          Math.min(
              MAX_LOSS_RATE,
              observation.hidesLoss()
                  ? lostMessages / emittedMessages
                  : (observation.lostMessages
                          + PRIOR_MESSAGE_COUNT * lostMessages / emittedMessages)
                      / (observation.lostMessages
                          + observation.messageCount
                          + PRIOR_MESSAGE_COUNT)));
    }
  }

  private static List<TailEstimate> createTails(
      List<ActivityModel> exporters,
      List<ExporterObservation> observations,
      long windowSecond,
      FabricTrend trend) {
    List<TailEstimate> tails = new ArrayList<>();
    for (int index = 0; index < exporters.size(); index++) {
      tails.add(
          new TailEstimate(exporters.get(index), observations.get(index), windowSecond, trend));
    }
    return tails;
  }

  /** Also adds the models of new sources, and removes those of moved ones. */
  private Sources observeSources(List<StreamTally> tallies, Topology topology, long windowSecond) {
    Map<Source, ExporterObservation> observations = observeStreams(tallies);
    Sources sources = alignWithModels(observations);
    List<Source> moved = MovedTraffic.findMovedSources(topology, sources.byAddress, windowSecond);
    moved.forEach(models::remove);
    return moved.isEmpty() ? sources : alignWithModels(observations);
  }

  /** Returns the streams of the few exporters that have several. */
  private Map<IpAddress, List<StreamModel>> groupSiblingStreams() {
    Map<IpAddress, List<StreamModel>> streamsByAddress = new HashMap<>();
    Set<IpAddress> addresses = HashSet.newHashSet(streams.size());
    for (StreamModel stream : streams) {
      if (!addresses.add(stream.key.exporter())) {
        streamsByAddress.putIfAbsent(stream.key.exporter(), new ArrayList<>());
      }
    }
    if (!streamsByAddress.isEmpty()) {
      for (StreamModel stream : streams) {
        List<StreamModel> siblings = streamsByAddress.get(stream.key.exporter());
        if (siblings != null) {
          siblings.add(stream);
        }
      }
    }
    return streamsByAddress;
  }

  private Map<Source, ExporterObservation> observeStreams(List<StreamTally> tallies) {
    List<Delivery> deliveries = matchTallies(tallies);
    Map<IpAddress, List<StreamModel>> streamsByAddress = groupSiblingStreams();
    Set<IpAddress> dividedAddresses =
        models.keySet().stream()
            .filter(source -> source.index() > 0)
            .map(Source::address)
            .collect(Collectors.toSet());
    deliveries.stream()
        .filter(
            delivery ->
                streamsByAddress.containsKey(delivery.tally().key.exporter())
                    || dividedAddresses.contains(delivery.tally().key.exporter()))
        .collect(Collectors.groupingBy(delivery -> delivery.tally().key.exporter()))
        .forEach(
            (address, own) -> {
              List<StreamModel> ownStreams =
                  streamsByAddress.getOrDefault(address, List.of(own.getFirst().stream()));
              if (ownStreams.stream().filter(StreamModel::isEstablished).count() > 1
                  || dividedAddresses.contains(address)) {
                new SourceAssignment(ownStreams, own, models).assignSources();
              }
            });
    Map<Source, ExporterObservation> observations = HashMap.newHashMap(models.size());
    for (Delivery delivery : deliveries) {
      StreamModel stream = delivery.stream();
      StreamTally tally = delivery.tally();
      // A stream of counter samples alone says nothing about flow export.
      boolean isFlowExport =
          tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS
              || tally.activeMessageCount > 0
              || stream.hasCarriedRecords();
      // A transient stream says nothing about the other streams of its source.
      boolean representsSource =
          stream.isEstablished()
              || streamsByAddress.getOrDefault(tally.key.exporter(), List.of()).stream()
                  .filter(other -> other.sourceIndex == stream.sourceIndex)
                  .allMatch(other -> other.hasCarriedRecords() == other.equals(stream));
      stream.observe(
          tally,
          representsSource,
          isFlowExport
              ? observations.computeIfAbsent(stream.getSource(), _ -> new ExporterObservation())
              : new ExporterObservation());
    }
    observations.keySet().stream()
        .filter(source -> !models.containsKey(source))
        .sorted()
        .forEachOrdered(source -> models.put(source, new ActivityModel(source)));
    return observations;
  }

  private List<Delivery> matchTallies(List<StreamTally> tallies) {
    Map<StreamKey, ExporterStreams> groups = LinkedHashMap.newLinkedHashMap(streams.size());
    for (StreamModel stream : streams) {
      stream.advanceWindow();
      groups
          .computeIfAbsent(stream.key.toProtocolKey(), _ -> new ExporterStreams())
          .models
          .add(stream);
    }

    List<Delivery> deliveries = new ArrayList<>();
    for (List<StreamTally> group : StreamTally.groupByProtocol(tallies)) {
      deliveries.addAll(
          groups
              .computeIfAbsent(group.getFirst().key.toProtocolKey(), _ -> new ExporterStreams())
              .matchTallies(group, models::remove));
    }
    streams.clear();
    groups.values().forEach(group -> streams.addAll(group.models));
    return deliveries;
  }

  /**
   * Returns whether the inventory expects no records from a switch, because it has been removed or
   * has no sampling mode. Such a switch keeps no history, so its silence is not loss.
   */
  private static boolean isRetired(IpAddress address, WindowContext context) {
    int device = context.topology().findSwitch(address);
    return device == Topology.NONE
        ? context.previousTopology().findSwitch(address) != Topology.NONE
        : context.topology().getDevice(device).samplingMode() == SamplingMode.NONE;
  }

  private Sources alignWithModels(Map<Source, ExporterObservation> bySource) {
    List<ActivityModel> exporters = List.copyOf(models.values());
    List<ExporterObservation> observations = new ArrayList<>(exporters.size());
    for (ActivityModel model : exporters) {
      observations.add(
          Objects.requireNonNullElseGet(bySource.get(model.source), ExporterObservation::new));
    }
    return new Sources(exporters, observations, IdleRacks.groupSources(exporters, observations));
  }

  private static void checkContinuity(ActivityModel model, ExporterObservation observation) {
    model.checkEarlierLoss(observation);
    if (observation.messageCount > 0 && !observation.isContinuous && model.isSilent()) {
      // A silent exporter that returns with new sequence numbers has rebooted.
      observation.addUnboundedOutage();
    }
  }

  /** An established stream is kept, because its next sequence number can prove an idle period. */
  private void removeExpired(WindowContext context) {
    streams.removeIf(
        stream ->
            stream.getIdleSeconds() > STREAM_TIMEOUT_SECONDS
                && (!stream.isEstablished()
                    || stream.getIdleSeconds()
                        > getTimeoutSeconds(stream.key.exporter(), context)));
    models
        .values()
        .removeIf(model -> model.idleSeconds > getTimeoutSeconds(model.source.address(), context));
  }

  private static long getTimeoutSeconds(IpAddress address, WindowContext context) {
    return context.topology().findSwitch(address) == Topology.NONE
        ? STREAM_TIMEOUT_SECONDS
        : context.settings().silentExporterTimeoutMs() / 1000;
  }
}
