package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;

/** The names of the senders that an operator expects, whether or not they have ever connected. */
public final class DeclaredSenders implements SnapshotPart {
  public static final int MIN_LOG_VERSION = 16;
  public static final int MAX_COUNT = 10_000;

  private final SortedSet<String> names = new TreeSet<>();

  public SortedSet<String> getNames() {
    return Collections.unmodifiableSortedSet(names);
  }

  /** Returns false if that would exceed {@link #MAX_COUNT}. */
  boolean applyChange(Command.DeclareSender change) {
    if (!change.isDeclared()) {
      names.remove(change.name());
    } else if (names.size() < MAX_COUNT) {
      names.add(change.name());
    }
    return names.contains(change.name()) == change.isDeclared();
  }

  @Override
  public String getPartName() {
    return "declared_senders";
  }

  @Override
  public boolean isOmitted() {
    return names.isEmpty();
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(names, (name, output) -> output.writeString(name));
  }

  @Override
  public void clear() {
    names.clear();
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    names.addAll(reader.readList(BinaryReader::readString));
  }
}
