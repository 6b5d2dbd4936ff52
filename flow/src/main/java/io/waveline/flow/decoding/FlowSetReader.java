package io.waveline.flow.decoding;

import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import java.io.IOException;
import java.io.InputStream;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The loop over the flow records of a set. {@link #specialize} loads another copy of this class in
 * which the layout is a constant, so that the JIT compiler turns offsets and masks into immediates
 * and removes the code for absent fields (journal/decisions/decode-speed.md).
 */
final class FlowSetReader implements BiConsumer<DataSet, FlowMessageWriter> {
  private static final int MAX_SPECIALIZED_LAYOUTS = 256;
  private static final Map<FlowLayout, BiConsumer<DataSet, FlowMessageWriter>> SPECIALIZED_READERS =
      new HashMap<>();

  /** Null in the class that the class loader defines. */
  private static final @Nullable FlowLayout CONSTANT_LAYOUT = loadConstantLayout();

  private final FlowLayout variableLayout;

  FlowSetReader(FlowLayout layout) {
    variableLayout = layout;
  }

  @Override
  public void accept(DataSet set, FlowMessageWriter writer) {
    FlowLayout layout = CONSTANT_LAYOUT != null ? CONSTANT_LAYOUT : variableLayout;
    byte[] data = set.data;
    // Outside the loop, it is cheap even where escape analysis fails to remove it.
    FlowRecord record = new FlowRecord();
    for (int index = 0; index < set.recordCount; index++) {
      int offset = set.offset + index * set.recordLength;

      layout.addresses().readInto(data, offset, record);
      layout.readHeaderFields(data, offset, record);
      layout.counters().readInto(data, offset, record);
      layout.readInterfaces(data, offset, record);
      layout.timing().readInto(data, offset, set, record);
      layout.readSampling(data, offset, set, record);
      layout.forwarding().readInto(data, offset, record);
      layout.reverse().markUndecodedCounters(data, offset, record);
      layout.vendor().markPossibleCounters(data, offset, record);
      record.flags |= set.flags;
      writer.addRecord(record);
      if (layout.reverse().hasTraffic(data, offset)) {
        layout.reverse().readInto(data, offset, set, record);
        writer.addRecord(record);
      }
    }
  }

  /** Returns a reader for {@code layout}, which all threads and equal layouts share. */
  static synchronized BiConsumer<DataSet, FlowMessageWriter> specialize(FlowLayout layout) {
    return SPECIALIZED_READERS.size() < MAX_SPECIALIZED_LAYOUTS
        ? SPECIALIZED_READERS.computeIfAbsent(layout, FlowSetReader::defineCopy)
        : SPECIALIZED_READERS.getOrDefault(layout, new FlowSetReader(layout));
  }

  @SuppressWarnings("unchecked") // The copy implements the same interface.
  private static BiConsumer<DataSet, FlowMessageWriter> defineCopy(FlowLayout layout) {
    try (InputStream classFile = FlowSetReader.class.getResourceAsStream("FlowSetReader.class")) {
      byte[] bytes = Objects.requireNonNull(classFile).readAllBytes();
      return (BiConsumer<DataSet, FlowMessageWriter>)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(bytes, layout, true)
              .lookupClass()
              .getDeclaredConstructor(FlowLayout.class)
              .newInstance(layout);
    } catch (IOException | ReflectiveOperationException failure) {
      throw new LinkageError("cannot define a copy of FlowSetReader", failure);
    }
  }

  private static @Nullable FlowLayout loadConstantLayout() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, FlowLayout.class);
    } catch (IllegalAccessException failure) {
      throw new LinkageError("cannot read the class data of FlowSetReader", failure);
    }
  }
}
