package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A column of values that repeat, stored as codes into a dictionary in order of first appearance.
 * The encoding is the dictionary and then the {@link CodeRuns}.
 */
public final class DictionaryColumn<T> {
  private final List<T> dictionary = new ArrayList<>();
  private final Object2IntOpenHashMap<T> codeByValue = new Object2IntOpenHashMap<>();
  private final IntArrayList codes = new IntArrayList();
  private final Consumer<T> onNewValue;

  /** Replaces {@link #codes} in a column whose rows are read only in order. */
  private final @Nullable CodeRuns runs;

  private int lastCode = -1;

  DictionaryColumn(boolean isSequential, Consumer<T> onNewValue) {
    runs = isSequential ? new CodeRuns() : null;
    this.onNewValue = onNewValue;
  }

  void add(T value) {
    int code = lastCode;
    if (code < 0 || !dictionary.get(code).equals(value)) {
      code = codeByValue.getOrDefault(value, dictionary.size());
      if (code == dictionary.size()) {
        codeByValue.put(value, code);
        addValue(value);
      }
    }
    addCode(code);
  }

  private void addCode(int code) {
    lastCode = code;
    if (runs == null) {
      codes.add(code);
    } else {
      runs.add(code);
    }
  }

  private void addValue(T value) {
    onNewValue.accept(value);
    dictionary.add(value);
  }

  int size() {
    return runs == null ? codes.size() : runs.size();
  }

  public T get(int row) {
    return dictionary.get(getCode(row));
  }

  public int getCode(int row) {
    return runs == null ? codes.getInt(row) : runs.getCode(row);
  }

  public List<T> getDictionary() {
    return dictionary;
  }

  void writeTo(BinaryWriter writer, BiConsumer<T, BinaryWriter> encoder) {
    writer.writeList(dictionary, encoder);
    CodeRuns encoded = runs == null ? new CodeRuns() : runs;
    codes.forEach(encoded::add);
    encoded.writeTo(writer);
  }

  /** Fills this empty column, which must not be added to afterwards. */
  void readFrom(BinaryReader reader, int rowCount, Function<BinaryReader, T> decoder) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      addValue(decoder.apply(reader));
    }
    codes.ensureCapacity(runs == null ? rowCount : 0);
    CodeRuns.readCodes(reader, rowCount, dictionary.size(), this::addCode);
  }
}
