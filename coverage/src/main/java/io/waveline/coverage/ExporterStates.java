package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The {@link ExporterState} of each exporter, in ascending order of address. Tallies and the
 * checkpoint's sections have that order too, so they are joined by merging.
 */
final class ExporterStates {
  /**
   * It has the sequence numbers that must not be counted again, so a new version must migrate it.
   */
  private static final Section STREAMS = new Section("streams", 10);

  private static final Section ACTIVITY = new Section("exporter_activity", 6);
  private static final Section RACKS = new Section("rack_traffic", 4);

  /** The usual size of an exporter in each section, rounded up. */
  private static final int SECTION_BYTES_PER_EXPORTER = 64;

  private List<ExporterState> states;

  ExporterStates(List<ExporterState> states) {
    this.states = states;
  }

  List<ExporterState> getStates() {
    return states;
  }

  /** {@code tallies} are sorted by stream. */
  void observeWindow(List<StreamTally> tallies, WindowInputs inputs, CoverageSums sums) {
    int[] starts = joinElements(tallies, tally -> tally.key.exporter());
    for (int index = 0; index < states.size(); index++) {
      states
          .get(index)
          .observeWindow(tallies.subList(starts[index], starts[index + 1]), inputs, sums);
    }
  }

  static ExporterStates readFrom(Checkpoint checkpoint) {
    ExporterStates states = new ExporterStates(List.of());
    states.readSections(checkpoint);
    return states;
  }

  /** Earlier releases wrote the elements in the order of their first appearance. */
  private void readSections(Checkpoint checkpoint) {
    List<StreamModel> streams = readElements(checkpoint, STREAMS, StreamModel::readFrom);
    streams.sort((left, right) -> left.key.compareProtocols(right.key));
    addElements(
        streams, stream -> stream.key.exporter(), (state, stream) -> state.streams.add(stream));
    List<SourceModel> models =
        readElements(
            checkpoint,
            ACTIVITY,
            (reader, version) ->
                version > ActivityMigration.LAST_VERSION
                    ? SourceModel.readFrom(reader)
                    : ActivityMigration.readModel(reader, version));
    models.sort((left, right) -> left.source.compareTo(right.source));
    addElements(models, model -> model.source.address(), (state, model) -> state.models.add(model));
    List<RackTraffic> racks = readElements(checkpoint, RACKS, RackTraffic::readFrom);
    racks.sort((left, right) -> left.address.compareTo(right.address));
    addElements(racks, rack -> rack.address, (state, rack) -> state.rack = rack);
  }

  void writeTo(Checkpoint checkpoint) {
    List<StreamModel> streams = new ArrayList<>(states.size());
    List<SourceModel> models = new ArrayList<>(states.size());
    List<RackTraffic> racks = new ArrayList<>(states.size());
    for (ExporterState state : states) {
      streams.addAll(state.streams);
      models.addAll(state.models);
      if (state.rack != null) {
        racks.add(state.rack);
      }
    }
    writeElements(checkpoint, STREAMS, streams, StreamModel::writeTo);
    writeElements(checkpoint, ACTIVITY, models, SourceModel::writeTo);
    writeElements(checkpoint, RACKS, racks, RackTraffic::writeTo);
  }

  private static <T> List<T> readElements(
      Checkpoint checkpoint, Section section, BiFunction<BinaryReader, Integer, T> decoder) {
    return checkpoint
        .readAnyVersion(
            section, (reader, version) -> reader.readList(_ -> decoder.apply(reader, version)))
        .orElseGet(ArrayList::new);
  }

  private static <T> void writeElements(
      Checkpoint checkpoint,
      Section section,
      List<T> elements,
      BiConsumer<T, BinaryWriter> encoder) {
    checkpoint.writeSection(
        section,
        new BinaryWriter(SECTION_BYTES_PER_EXPORTER * elements.size()),
        writer -> writer.writeList(elements, encoder));
  }

  private <T> void addElements(
      List<T> elements,
      Function<T, IpAddress> getAddress,
      BiConsumer<ExporterState, T> addElement) {
    int[] starts = joinElements(elements, getAddress);
    for (int index = 0; index < states.size(); index++) {
      for (int position = starts[index]; position < starts[index + 1]; position++) {
        addElement.accept(states.get(index), elements.get(position));
      }
    }
  }

  /**
   * Adds a state for each new address of the sorted {@code elements}. Returns the index of each
   * state's first element, followed by the number of elements.
   */
  private <T> int[] joinElements(List<T> elements, Function<T, IpAddress> getAddress) {
    List<ExporterState> joined = new ArrayList<>(Math.max(states.size(), elements.size()));
    int[] starts = new int[states.size() + elements.size() + 1];
    int stateIndex = 0;
    int position = 0;
    while (stateIndex < states.size() || position < elements.size()) {
      boolean isNew =
          stateIndex == states.size()
              || (position < elements.size()
                  && getAddress
                          .apply(elements.get(position))
                          .compareTo(states.get(stateIndex).address)
                      < 0);
      ExporterState state =
          isNew
              ? new ExporterState(getAddress.apply(elements.get(position)))
              : states.get(stateIndex++);
      while (position < elements.size()
          && getAddress.apply(elements.get(position)).compareTo(state.address) == 0) {
        position++;
      }
      joined.add(state);
      starts[joined.size()] = position;
    }
    states = joined;
    return starts;
  }
}
