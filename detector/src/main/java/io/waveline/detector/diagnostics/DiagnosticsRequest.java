package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.localization.ReportedInterfaces;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.sampling.AckSensitivity;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link DiagnosticsPass} needs besides its own links.
 *
 * @param standbyLinks the cables that the previous window has shown to be standbys
 * @param losses absent in the warm-up, and in a window that is not analyzed
 * @param window absent unless the window is complete and analyzed
 */
record DiagnosticsRequest(
    boolean isWarmingUp, BitSet standbyLinks, Optional<Losses> losses, Optional<Window> window) {

  /**
   * The inputs of {@link LinkSensitivity}.
   *
   * @param hasMeasuredAcks false if the checkpoint lacks {@code acks}. Links then keep their steps
   */
  record Losses(LossResponse response, AckSensitivity acks, boolean hasMeasuredAcks) {}

  /**
   * The inputs of {@link LinkClassifier} that concern the whole fabric.
   *
   * @param dominantCause of most of the window's records, if they are unusable
   * @param stoppedCause of a link whose records have stopped
   * @param uncoveredSwitches those below which too few records were counted for an alarm
   * @param maskedDevices those with a masked link, whose other links have many unscored records
   */
  record Fabric(
      boolean hasScoredRecords,
      @Nullable Cause dominantCause,
      Cause stoppedCause,
      BitSet uncoveredSwitches,
      BitSet distrustedSwitches,
      BitSet maskedDevices,
      ReportedInterfaces interfaces) {
    /** A partition gets only the flags of the devices at the ends of its links. */
    private void writeTo(BinaryWriter writer, BitSet endDevices) {
      writer.writeBoolean(hasScoredRecords);
      writer.writeString(dominantCause == null ? "" : dominantCause.name());
      writer.writeString(stoppedCause.name());
      for (BitSet set :
          List.of(
              uncoveredSwitches,
              distrustedSwitches,
              maskedDevices,
              interfaces.memberSwitches(),
              interfaces.egressSwitches(),
              interfaces.ingressSwitches())) {
        BitSet ownDevices = (BitSet) set.clone();
        ownDevices.and(endDevices);
        RangeIndex.ofCount(ownDevices.length()).writeLinks(writer, ownDevices);
      }
    }

    private static Fabric readFrom(BinaryReader reader) {
      boolean hasScoredRecords = reader.readBoolean();
      String dominantCause = reader.readString();
      return new Fabric(
          hasScoredRecords,
          dominantCause.isEmpty() ? null : Cause.valueOf(dominantCause),
          Cause.valueOf(reader.readString()),
          RangeIndex.readLinks(reader),
          RangeIndex.readLinks(reader),
          RangeIndex.readLinks(reader),
          new ReportedInterfaces(
              RangeIndex.readLinks(reader),
              RangeIndex.readLinks(reader),
              RangeIndex.readLinks(reader)));
    }
  }

  /**
   * @param impairedLinks those with an alarm or advisory that was open before the window
   * @param statistics at least {@link Statistic#NAMED_CABLE} of the partition's links
   */
  record Window(
      Fabric fabric, BitSet unobservedLinks, BitSet impairedLinks, CounterMap statistics) {
    private void writeTo(BinaryWriter writer, RangeIndex links, BitSet endDevices) {
      fabric.writeTo(writer, endDevices);
      links.writeLinks(writer, unobservedLinks);
      links.writeLinks(writer, impairedLinks);
      CounterMap namedCables = new CounterMap();
      for (IndexRange range : links.listRanges()) {
        statistics.forEachCounter(
            Statistic.NAMED_CABLE,
            2 * range.start(),
            2 * range.end(),
            (link, count) -> namedCables.add(Statistic.NAMED_CABLE.getKey(link), count));
      }
      namedCables.writeTo(writer);
    }

    private static Window readFrom(BinaryReader reader) {
      Window window =
          new Window(
              Fabric.readFrom(reader),
              RangeIndex.readLinks(reader),
              RangeIndex.readLinks(reader),
              new CounterMap());
      window.statistics.addFrom(reader);
      return window;
    }
  }

  /** Returns the request for the partition of {@code links}. */
  byte[] encode(RangeIndex links, BitSet endDevices) {
    BinaryWriter writer = new BinaryWriter().writeBoolean(isWarmingUp);
    links.writeLinks(writer, standbyLinks);
    writer.writeBoolean(losses.isPresent());
    losses.ifPresent(
        present -> {
          present.response.writeTo(writer);
          present.acks.writeTo(writer);
          writer.writeBoolean(present.hasMeasuredAcks);
        });
    writer.writeBoolean(window.isPresent());
    window.ifPresent(present -> present.writeTo(writer, links, endDevices));
    return writer.toByteArray();
  }

  static DiagnosticsRequest decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    return new DiagnosticsRequest(
        reader.readBoolean(),
        RangeIndex.readLinks(reader),
        reader.readBoolean()
            ? Optional.of(
                new Losses(
                    new LossResponse(reader),
                    AckSensitivity.readFrom(reader),
                    reader.readBoolean()))
            : Optional.empty(),
        reader.readBoolean() ? Optional.of(Window.readFrom(reader)) : Optional.empty());
  }
}
