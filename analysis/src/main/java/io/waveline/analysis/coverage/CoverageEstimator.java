package io.waveline.analysis.coverage;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.checkpoint.Checkpoint;
import io.waveline.analysis.checkpoint.Section;
import io.waveline.common.IpAddress;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The coverage part of the checkpoint, and the step that advances it by one window. */
public final class CoverageEstimator {
  /** How long an idle stream, or an exporter outside the inventory, is remembered. */
  private static final int STREAM_TIMEOUT_SECONDS = 600;

  /** Weight, in messages, of the fabric's datagram loss rate in one exporter's. */
  private static final double PRIOR_MESSAGE_COUNT = 5;

  private static final double MAX_LOSS_RATE = 0.9;

  /**
   * It has the sequence numbers that must not be counted again, so a new version must migrate it.
   */
  private static final Section STREAMS = new Section("streams", 2);

  private static final Section FIRST_STREAMS = new Section("streams", 1);

  private static final Section ACTIVITY = new Section("exporter_activity", 1);

  private final List<StreamModel> streams;
  private final List<ActivityModel> exporters;

  /** Creates the state before the first window. */
  public CoverageEstimator() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  private CoverageEstimator(List<StreamModel> streams, List<ActivityModel> exporters) {
    this.streams = streams;
    this.exporters = exporters;
  }

  public static CoverageEstimator readFrom(Checkpoint checkpoint) {
    return new CoverageEstimator(
        checkpoint
            .readSection(
                STREAMS, reader -> reader.readList(_ -> StreamModel.readFrom(reader, false)))
            .or(
                () ->
                    checkpoint.readSection(
                        FIRST_STREAMS,
                        reader -> reader.readList(_ -> StreamModel.readFrom(reader, true))))
            .orElseGet(ArrayList::new),
        checkpoint
            .readSection(ACTIVITY, reader -> reader.readList(ActivityModel::readFrom))
            .orElseGet(ArrayList::new));
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(STREAMS, writer -> writer.writeList(streams, StreamModel::writeTo));
    checkpoint.writeSection(
        ACTIVITY, writer -> writer.writeList(exporters, ActivityModel::writeTo));
  }

  public CountedSequences getCountedSequences() {
    CountedSequences counted = new CountedSequences();
    streams.forEach(stream -> stream.addCountedRuns(counted));
    return counted;
  }

  /** Estimates the window's coverage from {@code tallies}, which are sorted by stream. */
  public WindowCoverage advance(WindowContext context, List<StreamTally> tallies) {
    exporters.removeIf(exporter -> isRetired(exporter.address, context));
    List<ExporterObservation> observations = alignWithExporters(observeStreams(tallies));
    correctForLoss(context, observations);
    long windowSecond = context.startMs() / 1000;
    List<TailEstimate> tails = createTails(context, observations, windowSecond);
    TailEstimate.fitAll(tails);
    HiddenLoss.estimateAll(exporters, observations, windowSecond);

    CoverageBuilder builder = learnExporters(context, observations, tails, windowSecond);
    removeExpired(context);
    return builder.build();
  }

  private void correctForLoss(WindowContext context, List<ExporterObservation> observations) {
    double lostMessages = 0;
    double emittedMessages = 1;
    for (ExporterObservation observation : observations) {
      if (!observation.hidesLoss()) {
        lostMessages += observation.lostMessages;
        emittedMessages += observation.lostMessages + observation.messageCount;
      }
    }
    for (int index = 0; index < exporters.size(); index++) {
      ExporterObservation observation = observations.get(index);
      observation.device = context.topology().findSwitch(exporters.get(index).address);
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

  private List<TailEstimate> createTails(
      WindowContext context, List<ExporterObservation> observations, long windowSecond) {
    FabricTrend trend = FabricTrend.estimate(exporters, observations, windowSecond);
    VolumeForecast forecast = new VolumeForecast(context.topology(), exporters, observations);
    List<TailEstimate> tails = new ArrayList<>();
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      observation.expectedVolume = forecast.predictVolume(exporter, observation);
      tails.add(new TailEstimate(exporter, observation, windowSecond, trend));
    }
    return tails;
  }

  private CoverageBuilder learnExporters(
      WindowContext context,
      List<ExporterObservation> observations,
      List<TailEstimate> tails,
      long windowSecond) {
    CoverageBuilder builder = new CoverageBuilder(context.topology());
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      double missingRecords =
          observation.missingRecords
              + observation.hiddenLossRecords
              + exporter.estimateOutageRecords(observation, windowSecond)
              + tails.get(index).getMissingRecords();
      exporter.learn(observation, windowSecond);
      exporter.silenceProbability = (float) tails.get(index).getSilenceProbability();
      builder.addExporter(exporter, observation, missingRecords);
    }
    return builder;
  }

  private Map<IpAddress, ExporterObservation> observeStreams(List<StreamTally> tallies) {
    Map<StreamKey, ExporterStreams> groups = LinkedHashMap.newLinkedHashMap(streams.size());
    for (StreamModel stream : streams) {
      stream.advanceWindow();
      groups
          .computeIfAbsent(stream.key.toProtocolKey(), _ -> new ExporterStreams())
          .models
          .add(stream);
    }

    Map<IpAddress, ExporterObservation> observations = HashMap.newHashMap(exporters.size());
    for (int start = 0, end = 0; start < tallies.size(); start = end) {
      StreamKey key = tallies.get(start).key.toProtocolKey();
      while (end < tallies.size() && tallies.get(end).key.toProtocolKey().equals(key)) {
        end++;
      }
      groups
          .computeIfAbsent(key, _ -> new ExporterStreams())
          .observeTallies(
              tallies.subList(start, end),
              () -> observations.computeIfAbsent(key.exporter(), _ -> new ExporterObservation()));
    }
    streams.clear();
    groups.values().forEach(group -> streams.addAll(group.models));
    return observations;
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

  /** Adds models for new exporters, and returns one observation for each model, in their order. */
  private List<ExporterObservation> alignWithExporters(
      Map<IpAddress, ExporterObservation> unmatched) {
    List<ExporterObservation> observations = new ArrayList<>();
    for (ActivityModel exporter : exporters) {
      ExporterObservation observation = unmatched.remove(exporter.address);
      // A silent exporter that returns with new sequence numbers has rebooted.
      if (observation != null && !observation.isContinuous && exporter.silenceProbability > 0.5) {
        observation.addUnboundedOutage();
      }
      observations.add(observation == null ? new ExporterObservation() : observation);
    }
    unmatched.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(Comparator.naturalOrder()))
        .forEachOrdered(
            entry -> {
              exporters.add(new ActivityModel(entry.getKey()));
              observations.add(entry.getValue());
            });
    return observations;
  }

  private void removeExpired(WindowContext context) {
    long timeoutSeconds = context.settings().silentExporterTimeoutMs() / 1000;
    streams.removeIf(stream -> stream.getIdleSeconds() > STREAM_TIMEOUT_SECONDS);
    exporters.removeIf(
        exporter -> {
          boolean isListed = context.topology().findSwitch(exporter.address) != Topology.NONE;
          return exporter.idleSeconds > (isListed ? timeoutSeconds : STREAM_TIMEOUT_SECONDS);
        });
  }
}
