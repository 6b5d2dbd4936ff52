package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A column of values that repeat, stored as codes into a dictionary in order of first appearance.
 * The encoding is the dictionary and then runs of (difference between codes, run length), so both a
 * constant stretch and a repeated sequence take two varints.
 */
public final class DictionaryColumn<T> {
  private final List<T> dictionary = new ArrayList<>();
  private final Object2IntOpenHashMap<T> codeByValue = new Object2IntOpenHashMap<>();
  private final IntArrayList codes = new IntArrayList();
  private final Consumer<T> onNewValue;

  DictionaryColumn(Consumer<T> onNewValue) {
    this.onNewValue = onNewValue;
  }

  void add(T value) {
    int code = codes.isEmpty() ? -1 : codes.topInt();
    if (code < 0 || !dictionary.get(code).equals(value)) {
      code = codeByValue.getOrDefault(value, dictionary.size());
      if (code == dictionary.size()) {
        codeByValue.put(value, code);
        addValue(value);
      }
    }
    codes.add(code);
  }

  private void addValue(T value) {
    onNewValue.accept(value);
    dictionary.add(value);
  }

  int size() {
    return codes.size();
  }

  public T get(int row) {
    return dictionary.get(codes.getInt(row));
  }

  public int getCode(int row) {
    return codes.getInt(row);
  }

  public List<T> getDictionary() {
    return dictionary;
  }

  void writeTo(BinaryWriter writer, BiConsumer<T, BinaryWriter> encoder) {
    writer.writeList(dictionary, encoder);
    for (int start = 0; start < size(); ) {
      int step = getCode(start) - (start == 0 ? 0 : getCode(start - 1));
      int end = start + 1;
      while (end < size() && getCode(end) - getCode(end - 1) == step) {
        end++;
      }
      writer.writeSignedVarLong(step).writeVarLong(end - start);
      start = end;
    }
  }

  /** Fills this empty column, which must not be added to afterwards. */
  void readFrom(BinaryReader reader, int rowCount, Function<BinaryReader, T> decoder) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      addValue(decoder.apply(reader));
    }
    codes.ensureCapacity(rowCount);
    long code = 0;
    while (size() < rowCount) {
      long step = reader.readSignedVarLong();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        code += step;
        if (code < 0 || code >= dictionary.size() || size() == rowCount) {
          throw new InvalidInputException(
              "invalid encoded routes: code %d at row %d of %d, with %d dictionary entries"
                  .formatted(code, size(), rowCount, dictionary.size()));
        }
        codes.add((int) code);
      }
    }
  }
}
