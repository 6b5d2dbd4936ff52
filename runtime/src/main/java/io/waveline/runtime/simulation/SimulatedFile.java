package io.waveline.runtime.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's visible content, its durable content and the unsynced changes between them. */
final class SimulatedFile {
  private sealed interface Change {}

  private record Write(int position, byte[] data) implements Change {}

  private record Truncation(int size) implements Change {}

  private final Content visible = new Content();
  private final Content durable = new Content();
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private boolean shared;

  static SimulatedFile createSynced(byte[] content) {
    SimulatedFile file = new SimulatedFile();
    file.write(0, content);
    file.sync();
    return file;
  }

  int getSize() {
    return visible.size;
  }

  byte[] read(int position, int length) {
    return Arrays.copyOfRange(visible.bytes, position, position + length);
  }

  void write(int position, byte[] data) {
    applyChange(new Write(position, data));
  }

  void truncate(int size) {
    applyChange(new Truncation(size));
  }

  /** The two contents share one array until a change overwrites durable bytes. */
  void sync() {
    durable.bytes = visible.bytes;
    durable.size = visible.size;
    shared = true;
    unsyncedChanges.clear();
  }

  /** Returns what a power loss leaves: each unsynced change is lost, kept or torn on its own. */
  SimulatedFile recover(RandomGenerator random) {
    durable.bytes = Arrays.copyOf(durable.bytes, durable.size);
    double lossProbability = random.nextBoolean() ? 1 : random.nextDouble();
    for (Change change : unsyncedChanges) {
      if (random.nextDouble() >= lossProbability) {
        durable.apply(
            change instanceof Write write && random.nextBoolean() ? tear(write, random) : change);
      }
    }
    unsyncedChanges.clear();
    return createSynced(Arrays.copyOf(durable.bytes, durable.size));
  }

  /** Keeps a prefix, after which the file either ends or holds zeros. */
  private static Write tear(Write write, RandomGenerator random) {
    byte[] prefix = Arrays.copyOf(write.data(), random.nextInt(write.data().length + 1));
    return new Write(
        write.position(),
        random.nextBoolean() ? prefix : Arrays.copyOf(prefix, write.data().length));
  }

  private void applyChange(Change change) {
    if (change instanceof Write write && write.position() < durable.size && shared) {
      visible.bytes = visible.bytes.clone();
      shared = false;
    }
    visible.apply(change);
    unsyncedChanges.add(change);
  }

  private static final class Content {
    private byte[] bytes = {};
    private int size;

    void apply(Change change) {
      switch (change) {
        case Write(int position, byte[] data) -> {
          size = Math.max(size, position + data.length);
          if (size > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
          }
          System.arraycopy(data, 0, bytes, position, data.length);
        }
        case Truncation(int newSize) -> {
          size = Math.min(size, newSize);
          bytes = Arrays.copyOf(bytes, size);
        }
      }
    }
  }
}
