package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.hashfitting.Label;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Labels of one group.
 *
 * @param weights by rank: the member's weight, or 0 if no member has that rank
 * @param labels mutable
 */
record GroupLabels(int[] weights, List<Label> labels) {
  static final int MIN_CAPACITY = 256;
  static final int MAX_CAPACITY = 1024;
  private static final int LABELS_PER_MEMBER = 8;

  /**
   * A pseudo-random order. Among the labels of one flow it prefers one with an ingress interface,
   * and no member, since a switch that sprays packets would seem to prefer that member.
   */
  private static final Comparator<Label> LABEL_ORDER =
      Comparator.<Label>comparingLong(GroupLabels::hashFlow)
          .thenComparing(label -> label.input().ingressIfindex() == 0)
          .thenComparingLong(label -> HashCommon.murmurHash3(hashFlow(label) + label.rank()))
          .thenComparingInt(label -> label.input().ingressIfindex());

  static GroupLabels createEmpty(MemberSet members) {
    int[] weights = new int[members.size()];
    for (int rank = 0; rank < weights.length; rank += weights[rank]) {
      weights[rank] = members.getWeight(rank);
    }
    return new GroupLabels(weights, new ArrayList<>());
  }

  /** Returns the number of labels that a search for the hash needs. */
  int getCapacity() {
    return Math.clamp((long) LABELS_PER_MEMBER * weights.length, MIN_CAPACITY, MAX_CAPACITY);
  }

  boolean isFull() {
    return labels.size() >= getCapacity();
  }

  void addLabel(Label label) {
    labels.add(label);
    if (labels.size() >= 2 * getCapacity()) {
      truncateLabels();
    }
  }

  /**
   * Returns the union of the labels, which is associative and commutative. If the keys of groups
   * with different weights collide, the labels of one are dropped.
   */
  GroupLabels mergeLabels(GroupLabels other) {
    int comparison = Arrays.compare(weights, other.weights);
    if (comparison == 0) {
      labels.addAll(other.labels);
      truncateLabels();
    }
    return comparison <= 0 ? this : other;
  }

  /** Keeps one label for each of the first flows in {@link #LABEL_ORDER}, up to the capacity. */
  void truncateLabels() {
    removeRepetitions();
    labels.subList(Math.min(getCapacity(), labels.size()), labels.size()).clear();
  }

  /** Sorts the labels, and keeps one for each flow. */
  void removeRepetitions() {
    labels.sort(LABEL_ORDER);
    LongSet flowHashes = new LongOpenHashSet(labels.size());
    labels.removeIf(label -> !flowHashes.add(hashFlow(label)));
  }

  private static long hashFlow(Label label) {
    return hashFlow(label.input(), 0);
  }

  static long hashFlow(HashInput input, long salt) {
    long hash = hashAddress(salt, input.sourceHigh(), input.sourceLow());
    hash = hashAddress(hash, input.destinationHigh(), input.destinationLow());
    return finishHash(hash, input.ports(), input.protocol());
  }

  /** Does {@link #hashFlow} for each row of {@code columns}, in loops that are vectorized. */
  static void hashFlows(RecordColumns columns, long salt, long[] hashes) {
    int rowCount = columns.size;
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = hashAddress(salt, columns.sourceHigh[row], columns.sourceLow[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          hashAddress(hashes[row], columns.destinationHigh[row], columns.destinationLow[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      int ports = Ecmp.packPorts(columns.sourcePort[row], columns.destinationPort[row]);
      hashes[row] = finishHash(hashes[row], ports, columns.protocol[row]);
    }
  }

  private static long hashAddress(long hash, long high, long low) {
    return HashCommon.mix(HashCommon.mix(hash + high) + low);
  }

  private static long finishHash(long hash, int ports, int protocol) {
    return HashCommon.murmurHash3(hash + 256L * ports + protocol);
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeInts(writer, weights);
    writer.writeList(labels, Label::writeTo);
  }

  static GroupLabels readFrom(BinaryReader reader) {
    return new GroupLabels(
        Codecs.readInts(reader), new ArrayList<>(reader.readList(Label::readFrom)));
  }
}
