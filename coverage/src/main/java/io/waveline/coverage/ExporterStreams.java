package io.waveline.coverage;

import io.waveline.coverage.SourceAssignment.Delivery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one exporter and protocol. The source ports of a domain are separate processes
 * with their own sequence numbers, or one stream behind a proxy that changes the port. They are
 * taken as one stream if their number never changes, or if their numbers form one sequence that
 * leaves no more of them missing. Domains share one counter if their numbers fill each other's
 * gaps.
 */
final class ExporterStreams {
  /** A stream may lose this many messages while it moves to a new port. */
  private static final int MAX_MOVE_GAP_MESSAGES = 64;

  private final List<StreamModel> models;

  /** Changes {@code models} in place. */
  ExporterStreams(List<StreamModel> models) {
    this.models = models;
  }

  /**
   * Adds to {@code deliveries} the stream of each counter in {@code tallies}, which are sorted by
   * domain and port.
   *
   * @param onJoined receives each source whose stream has turned out to be part of another one
   */
  void matchTallies(
      List<StreamTally> tallies, Consumer<Source> onJoined, List<Delivery> deliveries) {
    if (tallies.size() == 1 && models.size() == 1 && findModel(tallies.getFirst()) != null) {
      deliveries.add(new Delivery(models.getFirst(), tallies.getFirst()));
      return;
    }
    List<StreamModel> previousModels = List.copyOf(models);

    for (StreamTally tally : joinStreams(tallies)) {
      StreamModel model = findModel(tally);
      if (model == null) {
        model = createModel(tally);
        models.add(model);
      }
      deliveries.add(new Delivery(model, tally));
    }
    for (StreamModel model : previousModels) {
      if (model.isEstablished()
          && models.stream().noneMatch(kept -> kept.sourceIndex == model.sourceIndex)) {
        onJoined.accept(model.getSource());
      }
    }
  }

  /** An idle exporter that restarts on a new port sends no record by which to recognize it. */
  private StreamModel createModel(StreamTally tally) {
    return models.stream()
        .filter(model -> model.key.domain() == tally.key.domain() && model.isEstablished())
        .max(Comparator.comparingInt(model -> model.lastRecordSecond))
        .filter(
            model ->
                tally.activeMessageCount == 0
                    && model.lastRecordSecond < -ExportTimer.DEFAULT_PERIOD_SECONDS)
        .map(model -> model.createSuccessor(tally.key))
        .orElseGet(() -> new StreamModel(tally.key));
  }

  private @Nullable StreamModel findModel(StreamTally tally) {
    for (StreamModel model : models) {
      if (model.key.domain() == tally.key.domain()
          && model.key.sourcePort() == tally.key.sourcePort()) {
        return model;
      }
    }
    return null;
  }

  /** Returns one tally for each counter. */
  private List<StreamTally> joinStreams(List<StreamTally> tallies) {
    if (tallies.getFirst().key.domain() != tallies.getLast().key.domain()) {
      StreamTally merged = StreamTally.merge(tallies);
      if (joinSequences(merged, tallies, models, false)) {
        merged.clearSampleGaps();
        return List.of(merged);
      }
    }
    if (tallies.size() == 1) {
      continueOtherDomain(tallies.getFirst());
    }
    List<StreamTally> streams = new ArrayList<>();
    for (int start = 0, end = 0; start < tallies.size(); start = end) {
      while (end < tallies.size()
          && tallies.get(end).key.domain() == tallies.get(start).key.domain()) {
        end++;
      }
      streams.addAll(joinPorts(tallies.subList(start, end)));
    }
    return streams;
  }

  /**
   * Domains with one counter can send in different windows, each continuing the other's numbers.
   */
  private void continueOtherDomain(StreamTally tally) {
    SequenceRule rule = tally.selectRule();
    StreamModel own = findModel(tally);
    if (rule == SequenceRule.CONSTANT || (own != null && own.measureGap(tally, rule) == 0)) {
      return;
    }
    models.stream()
        .filter(model -> model.hasCarriedRecords() && model.measureGap(tally, rule) == 0)
        .findFirst()
        .ifPresent(
            predecessor -> {
              models.remove(own);
              predecessor.key = tally.key;
            });
  }

  private List<StreamTally> joinPorts(List<StreamTally> tallies) {
    StreamTally merged = StreamTally.merge(tallies);
    List<StreamModel> domainModels =
        models.stream().filter(model -> model.key.domain() == merged.key.domain()).toList();
    if (merged.hasOneSequence()
        && domainModels.stream()
            .allMatch(model -> model.measureGap(merged, SequenceRule.CONSTANT) == 0)) {
      if (!domainModels.isEmpty()) {
        models.removeAll(domainModels.subList(1, domainModels.size()));
        domainModels.getFirst().key = merged.key;
      }
      return List.of(merged);
    }
    return joinSequences(merged, tallies, domainModels, true) ? List.of(merged) : tallies;
  }

  /**
   * Returns whether {@code tallies} are one stream, whose model then has the key of {@code merged}.
   *
   * @param candidates the models that the stream may continue
   * @param mayMove whether a tally without a model is more probably an old stream than a new one
   */
  private boolean joinSequences(
      StreamTally merged,
      List<StreamTally> tallies,
      List<StreamModel> candidates,
      boolean mayMove) {
    SequenceRule rule = merged.selectRule();
    boolean mayReset = !mayMove && candidates.size() == 1;
    long mergedGap = merged.sumOrderedGaps(rule, mayReset);
    if (mergedGap < 0) {
      return false;
    }
    StreamModel predecessor =
        candidates.stream()
            .filter(model -> model.measureGap(merged, rule) >= 0)
            .min(Comparator.comparingInt(model -> model.measureGap(merged, rule)))
            .orElse(null);
    mergedGap += predecessor == null ? 0 : predecessor.measureGap(merged, rule);

    double separateGap = 0;
    List<StreamModel> portModels = new ArrayList<>();
    for (StreamTally tally : tallies) {
      StreamModel model = findModel(tally);
      separateGap += tally.sumOrderedGaps(rule, mayReset);
      if (model != null) {
        separateGap += Math.max(0, model.measureGap(tally, rule));
        portModels.add(model);
      } else if (predecessor != null && mayMove) {
        separateGap += MAX_MOVE_GAP_MESSAGES * merged.estimateUnitsPerMessage(rule);
      }
    }
    if (mergedGap > separateGap || (mergedGap == separateGap && !mayMove)) {
      return false;
    }
    if (predecessor != null) {
      portModels.remove(predecessor);
      models.removeAll(portModels);
      predecessor.key = merged.key;
    }
    return true;
  }
}
