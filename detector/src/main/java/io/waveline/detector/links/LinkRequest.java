package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.LinkPass;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** What the localizer sends to the link partitions in one round. Each gets its own links' part. */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public sealed interface LinkRequest {
  Stage getStage();

  /** Writes the part for link partition {@code partition}, which has {@code links}. */
  void writeTo(BinaryWriter writer, int partition, RangeIndex links);

  /**
   * Returns the message for each link partition. A message begins with the links of {@code
   * rowLinks}, and its {@link LinkReply} has their rows.
   */
  default List<byte[]> encodeMessages(PartitionLayout layout, BitSet rowLinks) {
    return IntStream.range(0, layout.getLinkPartitionCount())
        .mapToObj(
            partition -> {
              RangeIndex links = RangeIndex.of(layout.getLinks(partition));
              BinaryWriter writer = new BinaryWriter();
              links.writeLinks(writer, rowLinks);
              writeTo(writer, partition, links);
              return writer.toByteArray();
            })
        .toList();
  }

  /**
   * Asks for a {@link PrepareReply}.
   *
   * @param pooledRates the fabric's rate of each band, before this window
   * @param command that of the previous window
   */
  record Prepare(double[] pooledRates, LearnCommand command) implements LinkRequest {
    @Override
    public Stage getStage() {
      return Stage.PREPARE;
    }

    @Override
    public void writeTo(BinaryWriter writer, int partition, RangeIndex links) {
      Codecs.writeDoubles(writer, pooledRates);
      command.writeTo(writer, links);
    }

    static Prepare readFrom(BinaryReader reader) {
      return new Prepare(
          Codecs.readDoubles(reader, new double[Severity.BAND_COUNT]),
          LearnCommand.readFrom(reader));
    }
  }

  /** Asks for a {@link CountReply}. The strides are those of the count query's trace sample. */
  record Count(int traceStride, int mildStride) implements LinkRequest {
    @Override
    public Stage getStage() {
      return Stage.COUNT;
    }

    @Override
    public void writeTo(BinaryWriter writer, int partition, RangeIndex links) {
      writer.writeVarLong(traceStride).writeVarLong(mildStride);
    }

    static Count readFrom(BinaryReader reader) {
      return new Count(reader.readVarInt(), reader.readVarInt());
    }
  }

  /**
   * Asks for a {@link FilterReply}.
   *
   * @param rankedLinks those that the watchlist ranks anyway, so that their hits are never omitted
   */
  record Filter(ViewParameters parameters, BitSet rankedLinks) implements LinkRequest {
    @Override
    public Stage getStage() {
      return Stage.FILTER;
    }

    @Override
    public void writeTo(BinaryWriter writer, int partition, RangeIndex links) {
      parameters.writeTo(writer);
      links.writeLinks(writer, rankedLinks);
    }

    static Filter readFrom(BinaryReader reader) {
      return new Filter(ViewParameters.readFrom(reader), RangeIndex.readLinks(reader));
    }
  }

  /**
   * Asks for an {@link EvidenceReply}.
   *
   * @param isFiltered false if the window must not advance the statistics of the candidate filter
   * @param mayBeLearned whether the partition's checkpoints must hold the window's counts
   * @param candidateLinks those whose filter statistics inference takes over
   * @param passRequests by {@link LinkPass} and partition
   */
  record Evidence(
      ViewParameters parameters,
      boolean isFiltered,
      boolean mayBeLearned,
      BitSet candidateLinks,
      List<List<byte[]>> passRequests)
      implements LinkRequest {
    @Override
    public Stage getStage() {
      return Stage.EVIDENCE;
    }

    @Override
    public void writeTo(BinaryWriter writer, int partition, RangeIndex links) {
      parameters.writeTo(writer);
      links.writeLinks(writer.writeBoolean(isFiltered).writeBoolean(mayBeLearned), candidateLinks);
      writer.writeList(passRequests, (requests, _) -> writer.writeBytes(requests.get(partition)));
    }

    /** The result has the pass requests of one partition. */
    static Evidence readFrom(BinaryReader reader) {
      return new Evidence(
          ViewParameters.readFrom(reader),
          reader.readBoolean(),
          reader.readBoolean(),
          RangeIndex.readLinks(reader),
          reader.readList(_ -> List.of(reader.readBytes())));
    }
  }

  /** Asks only for rows. */
  record Fetch() implements LinkRequest {
    @Override
    public Stage getStage() {
      return Stage.FETCH;
    }

    @Override
    public void writeTo(BinaryWriter writer, int partition, RangeIndex links) {}
  }

  /** The part of a {@link LinkView} that the localizer computes for all partitions. */
  record ViewParameters(byte[] model, byte[] capacities) {
    public ViewParameters(NullModel model, Capacities capacities) {
      this(model.encodeParameters(), capacities.encode());
    }

    private void writeTo(BinaryWriter writer) {
      writer.writeBytes(model).writeBytes(capacities);
    }

    private static ViewParameters readFrom(BinaryReader reader) {
      return new ViewParameters(reader.readBytes(), reader.readBytes());
    }
  }
}
