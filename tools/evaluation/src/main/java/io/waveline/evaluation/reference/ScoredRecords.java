package io.waveline.evaluation.reference;

import io.waveline.simulator.network.Route;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Scored records with their true paths, packed into one array. A record is named by its offset; its
 * directed links are those of the data, then those of the ACKs.
 */
final class ScoredRecords {
  private static final int HEADER_LENGTH = 2;

  private final IntArrayList values = new IntArrayList();

  void add(ObservedFlows observed, int level, int exemplarDistance, boolean isForOracle) {
    observed.traceRoutes();
    values.add(level | (isForOracle ? 1 << 7 : 0) | (exemplarDistance << 8));
    values.add(observed.dataRoute.getLinkCount());
    addRoute(observed.dataRoute);
    addRoute(observed.ackRoute);
  }

  void addCopy(ScoredRecords source, int record) {
    values.addElements(
        values.size(), source.values.elements(), record, source.getNext(record) - record);
  }

  void addAll(ScoredRecords source) {
    values.addAll(source.values);
  }

  void clear() {
    values.clear();
  }

  int getEnd() {
    return values.size();
  }

  int getNext(int record) {
    return record + HEADER_LENGTH + 2 * getHopCount(record);
  }

  int getLevel(int record) {
    return values.getInt(record) & 0x7f;
  }

  boolean isForOracle(int record) {
    return (values.getInt(record) & 0x80) != 0;
  }

  int getExemplarDistance(int record) {
    return values.getInt(record) >>> 8;
  }

  /** Returns the links in each direction; shortest paths of a Clos fabric are equally long. */
  int getHopCount(int record) {
    return values.getInt(record + 1);
  }

  int getDirectedLink(int record, int index) {
    return values.getInt(record + HEADER_LENGTH + index);
  }

  /** Returns whether the ACK link at {@code index} is the cable that the data also crosses. */
  boolean isRepeatedCable(int record, int index) {
    int hopCount = getHopCount(record);
    return index >= hopCount
        && getDirectedLink(record, 2 * hopCount - 1 - index)
            == (getDirectedLink(record, index) ^ 1);
  }

  boolean crossesLink(int record, int link) {
    for (int index = 0; index < 2 * getHopCount(record); index++) {
      if (getDirectedLink(record, index) / 2 == link) {
        return true;
      }
    }
    return false;
  }

  boolean crossesAny(int record, BitSet links) {
    for (int index = 0; index < 2 * getHopCount(record); index++) {
      if (links.get(getDirectedLink(record, index) / 2)) {
        return true;
      }
    }
    return false;
  }

  private void addRoute(Route route) {
    for (int hop = 0; hop < route.getLinkCount(); hop++) {
      values.add(route.getLink(hop));
    }
  }
}
