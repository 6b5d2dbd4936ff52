package io.waveline.fabric.routes;

import io.waveline.fabric.PrefixSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Route lines of one device that take effect together. Many become one row for each group. */
final class DeviceLines {
  /** Sets do not pay for fewer lines. */
  private static final int MAX_ROW_COUNT = 16;

  private record Row(PrefixSet prefixes, NextHops nextHops) {}

  private final List<Row> rows = new ArrayList<>(1);
  private @Nullable PrefixAssignments<NextHops> assignments;
  private long lineCount;

  /** Adds the lines of a run that has prefixes. */
  void addRun(LineRun run, NextHops nextHops) {
    lineCount += run.countLines();
    if (lineCount > MAX_ROW_COUNT) {
      getAssignments().assignIds(run.index(), run.ids(), run.start(), run.end(), nextHops);
      return;
    }
    for (int index = run.start(); index < run.end(); index++) {
      rows.add(new Row(PrefixSet.of(run.index().getPrefix(run.ids()[index])), nextHops));
    }
  }

  void addSet(PrefixSet prefixes, NextHops nextHops) {
    if (++lineCount > MAX_ROW_COUNT) {
      getAssignments().assignSet(prefixes, nextHops);
    } else if (!prefixes.isEmpty()) {
      rows.add(new Row(prefixes, nextHops));
    }
  }

  long getLineCount() {
    return lineCount;
  }

  /** Visits rows that have the effect of the lines if they are applied in order. */
  void forEachRow(BiConsumer<NextHops, PrefixSet> consumer) {
    rows.forEach(row -> consumer.accept(row.nextHops(), row.prefixes()));
    if (assignments != null) {
      assignments.getSets().forEach(consumer);
    }
  }

  private PrefixAssignments<NextHops> getAssignments() {
    if (assignments == null) {
      assignments = new PrefixAssignments<>();
      for (Row row : rows) {
        assignments.assignSet(row.prefixes(), row.nextHops());
      }
      rows.clear();
    }
    return assignments;
  }
}
