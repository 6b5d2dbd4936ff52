package io.waveline.fabric.routes;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One line, or consecutive lines that equal {@code line} except in their prefixes. The prefixes'
 * ids in {@code index} are those of {@code ids} from {@code start} to {@code end}. The range is
 * empty for a line without a prefix.
 */
record LineRun(RouteLine line, long lineNumber, PrefixIndex index, int[] ids, int start, int end) {
  /** The runs of an input, in order. */
  interface Source extends Closeable {
    /** Returns null at the end of the input. */
    @Nullable LineRun readRun() throws IOException;
  }

  static LineRun ofLine(RouteLine line, long lineNumber, PrefixIndex index) {
    int[] ids = line.prefix == null ? new int[0] : new int[] {index.getId(line.prefix)};
    return new LineRun(line, lineNumber, index, ids, 0, ids.length);
  }

  int countLines() {
    return Math.max(1, end - start);
  }
}
