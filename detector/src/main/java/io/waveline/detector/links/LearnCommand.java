package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.LearnDecisions;
import io.waveline.detector.candidate.CandidateFlags;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The changes of the links' state that follow from one window. The localizer's checkpoint of that
 * window holds it, and the partitions apply it in the first round of the next.
 *
 * @param clearedLinks the host links whose baselines start anew
 * @param auditedLevels by host link whose audit has ended: its departure level
 * @param learning empty if the baselines do not learn the window
 */
public record LearnCommand(
    BitSet clearedLinks, Map<Integer, Integer> auditedLevels, Optional<Learning> learning) {

  /** A new version must migrate it, because the pods' checkpoints lack its window. */
  private static final Section SECTION = new Section("learn_command", 1);

  /**
   * How the window is learned.
   *
   * @param modelParameters the window's final {@link NullModel#encodeParameters}
   * @param capacities the window's {@link Capacities#encode}
   * @param tailRate the window's {@link HostOffsets#measureTailRate}
   * @param candidateLinks those to which the null model was adapted
   * @param auditedLinks those with an audit under way
   * @param slowHostLinks those about which the {@link LearnResult} reports
   * @param advisedLinks those with an open advisory
   */
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  public record Learning(
      long endMs,
      byte[] modelParameters,
      byte[] capacities,
      double tailRate,
      BitSet candidateLinks,
      BitSet auditedLinks,
      BitSet slowHostLinks,
      BitSet advisedLinks,
      CandidateFlags candidateFlags,
      LearnDecisions decisions) {

    private void writeTo(BinaryWriter writer, RangeIndex links) {
      writer
          .writeLong(endMs)
          .writeBytes(modelParameters)
          .writeBytes(capacities)
          .writeDouble(tailRate);
      Stream.of(candidateLinks, auditedLinks, slowHostLinks, advisedLinks)
          .forEach(set -> links.writeLinks(writer, set));
      candidateFlags.writeTo(writer, links);
      decisions.writeTo(writer, links);
    }

    private static Learning readFrom(BinaryReader reader) {
      return new Learning(
          reader.readLong(),
          reader.readBytes(),
          reader.readBytes(),
          reader.readDouble(),
          RangeIndex.readLinks(reader),
          RangeIndex.readLinks(reader),
          RangeIndex.readLinks(reader),
          RangeIndex.readLinks(reader),
          CandidateFlags.readFrom(reader),
          LearnDecisions.readFrom(reader));
    }
  }

  /** Returns the command that changes nothing. */
  public static LearnCommand createEmpty() {
    return new LearnCommand(new BitSet(), Map.of(), Optional.empty());
  }

  /** Returns the command of {@code checkpoint}, or an empty one if that is already applied. */
  public static LearnCommand readPending(Checkpoint checkpoint) {
    return LearnResult.readCheckpoint(checkpoint).isPresent()
        ? createEmpty()
        : readCheckpoint(checkpoint);
  }

  public static LearnCommand readCheckpoint(Checkpoint checkpoint) {
    return checkpoint
        .readSection(SECTION, LearnCommand::readFrom)
        .orElseGet(LearnCommand::createEmpty);
  }

  public void writeCheckpoint(Checkpoint checkpoint, Topology topology) {
    checkpoint.writeSection(SECTION, writer -> writeTo(writer, RangeIndex.of(topology)));
  }

  /** Writes the part for {@code links}. */
  void writeTo(BinaryWriter writer, RangeIndex links) {
    links.writeLinks(writer, clearedLinks);
    links.writeMap(writer, auditedLevels, (level, _) -> writer.writeVarLong(level));
    writer.writeBoolean(learning.isPresent());
    learning.ifPresent(present -> present.writeTo(writer, links));
  }

  static LearnCommand readFrom(BinaryReader reader) {
    return new LearnCommand(
        RangeIndex.readLinks(reader),
        RangeIndex.readMap(reader, BinaryReader::readVarInt),
        reader.readBoolean() ? Optional.of(Learning.readFrom(reader)) : Optional.empty());
  }
}
