package io.waveline.detector.shard;

import static io.waveline.detector.rounds.LinkRows.BLOCK_ROWS;
import static io.waveline.detector.shard.HopIncrements.PACKED_LOAD_MASK;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FixedBundles;
import io.waveline.fabric.tracing.PathColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counters by hop: a directed link, or a bundle of possible links behind an opaque hash. A hop has
 * three words of {@link PackedField}s, so that it costs one cache miss. What overflows a field is
 * kept in a sparse map.
 */
final class HopCounters {
  private static final int DATA_WORD = 0;
  private static final int LOAD_WORD = 1;

  private static final int ACK_WORD = 2;

  private static final int WORD_COUNT = 3;
  private static final int CACHE_LINE_WORDS = 8;
  private static final int MAX_CACHED_HOST_LINKS = 1 << PartitionedIncrements.RANGE_BITS;

  /** A key of the carries is a hop, followed by a column in this many bits. */
  private static final int COLUMN_BITS = 4;

  /** The field of a {@link LinkRows} column. Those of scored records include the unscored ones. */
  private record Column(int index, int word, PackedField field) {}

  private static final Column[] COLUMNS = createColumns();
  private static final long COUNT_CARRY_BITS = computeCarryBits(DATA_WORD);
  private static final long LOAD_CARRY_BITS = computeCarryBits(LOAD_WORD);

  private final CounterPool pool;
  private final int directedLinkCount;

  /** Null if the counters of all host links fit the cache. */
  private final @Nullable PartitionedIncrements remoteIncrements;

  private final CounterMap carries = new CounterMap();
  private long[] words;

  /** By word and then by row of the block that is being read. */
  private final long[][] blockWords = new long[WORD_COUNT][BLOCK_ROWS];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchSum;

  HopCounters(Topology topology, CounterPool pool) {
    this.pool = pool;
    directedLinkCount = topology.getDirectedLinkCount();

    // A record with an unknown host adds zero to hop 0, which must therefore exist.
    words = pool.borrowWords((new FixedBundles(topology).getEndHop() + 1) * WORD_COUNT);
    // The hop of a multihomed host can be a bundle, whose number has no bound.
    remoteIncrements =
        topology.getHostLinkCount() > MAX_CACHED_HOST_LINKS && !topology.hasMultihomedHosts()
            ? new PartitionedIncrements(2 * topology.getHostLinkCount(), this)
            : null;
  }

  void ensureBundleCapacity(int bundleCount) {
    if ((directedLinkCount + bundleCount) * WORD_COUNT > words.length) {
      int hopCount = (directedLinkCount + bundleCount) / 8 * 9 + BLOCK_ROWS;
      words = Arrays.copyOf(words, hopCount * WORD_COUNT);
    }
  }

  /** Like {@link #addRecords}, for links in random order. */
  void addRemoteRecords(int[] hostLinks, int rowCount, HopIncrements increments) {
    if (remoteIncrements == null) {
      prefetchWords(hostLinks, rowCount, DATA_WORD);
      addRecords(hostLinks, rowCount, increments);
      return;
    }
    remoteIncrements.addRecords(hostLinks, rowCount, increments);
    for (int row = 0; row < rowCount; row++) {
      long remainder = increments.loadWords[row] & ~PartitionedIncrements.LOAD_MASK;
      if (remainder != 0) {
        addWords(words, hostLinks[row], 0, 0, remainder);
      }
    }
    for (int row = 0; increments.hasExcessLoad && row < rowCount; row++) {
      addExcessLoad(hostLinks[row], increments, row);
    }
  }

  /** Must precede {@link #takeBlock}. */
  void drainIncrements() {
    if (remoteIncrements != null) {
      remoteIncrements.drainBuffers(1);
    }
  }

  /** Brings the counters of {@code hopCount} hops into the cache, and returns all words. */
  long[] prefetchRange(int firstHop, int hopCount) {
    long[] words = this.words;
    int end = Math.min(words.length, (firstHop + hopCount) * WORD_COUNT);
    long sum = 0;
    for (int offset = firstHop * WORD_COUNT; offset < end; offset += CACHE_LINE_WORDS) {
      sum += words[offset];
    }
    prefetchSum = sum;
    return words;
  }

  void addRecords(int[] hostLinks, int rowCount, HopIncrements increments) {
    long[] words = this.words;
    long[] countWords = increments.countWords;
    long[] loadWords = increments.loadWords;
    for (int row = 0; row < rowCount; row++) {
      addWords(words, hostLinks[row], 0, countWords[row], loadWords[row]);
    }
    for (int row = 0; increments.hasExcessLoad && row < rowCount; row++) {
      addExcessLoad(hostLinks[row], increments, row);
    }
  }

  /**
   * @param role 0 if {@code paths} has the direction of the records, and 1 for the opposite
   * @param ackOnlyCounts by flow: 1 if the record describes ACKs, which exchanges the roles
   */
  void addCoreHops(PathColumns paths, int role, int[] ackOnlyCounts, HopIncrements increments) {
    int[] flows = paths.getStepFlows();
    int[] hops = paths.getStepHops();
    int stepCount = paths.getStepCount();
    prefetchWords(hops, stepCount, role);
    long[] words = this.words;
    long[] countWords = increments.countWords;
    long[] loadWords = increments.loadWords;
    for (int step = 0; step < stepCount; step++) {
      int flow = flows[step];
      int isAck = role ^ ackOnlyCounts[flow];
      addWords(words, hops[step], isAck, countWords[flow], loadWords[flow] & (isAck - 1L));
    }
    for (int step = 0; increments.hasExcessLoad && step < stepCount; step++) {
      if (role == ackOnlyCounts[flows[step]]) {
        addExcessLoad(hops[step], increments, flows[step]);
      }
    }
  }

  /** {@code role} is 0 for a hop of the data and 1 for a core hop of the ACKs. */
  void addCounts(int hop, int role, long countWord) {
    addWords(words, hop, role, countWord, 0);
  }

  /** Adds to {@link LinkRows#UNTRACED_AMBIGUOUS} of a directed host link. */
  void addUntracedAmbiguous(int hop, int count) {
    addCarry(hop, LinkRows.UNTRACED_AMBIGUOUS, count);
  }

  /** Discards all counts. */
  void clearTable() {
    drainIncrements();
    Arrays.fill(words, 0);
  }

  /** Returns the hops from {@code firstHop} on that have a count beyond their fields. */
  int[] listCarriedHops(int firstHop) {
    return Arrays.stream(carries.getSortedKeys())
        .mapToInt(key -> (int) (key >> COLUMN_BITS))
        .filter(hop -> hop >= firstHop)
        .distinct()
        .toArray();
  }

  /**
   * Adds the fields of the layer's hops, which must have no carries, times their weights to the
   * rows of {@code columns}, and returns the mask of the columns that it has added to.
   *
   * @param squares by role and row: gets the scored records times the squared weights
   */
  int addWeightedRows(BundleShares.Layer layer, long[][] columns, long[][] squares) {
    int columnMask = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      long[] values = blockWords[word];
      long bits = gatherWords(layer, word, values);
      if (bits == 0) {
        continue;
      }
      for (Column column : COLUMNS) {
        if (column.word == word && column.field.unpackValue(bits) != 0) {
          addProducts(values, column.field, layer.weights(), 1, columns[column.index]);
          columnMask |= 1 << column.index;
        }
      }
      if (word != LOAD_WORD) {
        int scoredColumn = word == DATA_WORD ? LinkRows.SCORED : LinkRows.ACK_SCORED;
        long[] roleSquares = squares[word / ACK_WORD];
        addProducts(values, HopIncrements.UNSCORED, layer.weights(), -1, columns[scoredColumn]);
        addProducts(values, HopIncrements.RECORDS, layer.squaredWeights(), 1, roleSquares);
        addProducts(values, HopIncrements.UNSCORED, layer.squaredWeights(), -1, roleSquares);
        columnMask |= 1 << scoredColumn;
      }
    }
    return columnMask;
  }

  /** Returns the bits that any of {@code values} has. */
  private long gatherWords(BundleShares.Layer layer, int word, long[] values) {
    long bits = 0;
    for (int row = 0; row < BLOCK_ROWS; row++) {
      values[row] = words[layer.hops()[row] * WORD_COUNT + word] & (-layer.weights()[row] >> 63);
      bits |= values[row];
    }
    return bits;
  }

  void clearHops(int firstHop, int endHop) {
    Arrays.fill(words, firstHop * WORD_COUNT, endHop * WORD_COUNT, 0);
  }

  private static void addProducts(
      long[] words, PackedField field, long[] weights, long sign, long[] sums) {
    for (int row = 0; row < BLOCK_ROWS; row++) {
      sums[row] += sign * weights[row] * field.unpackValue(words[row]);
    }
  }

  /** Returns the table to the pool, so it is the last call. All counts must have been taken. */
  void releaseTable() {
    pool.returnWords(words);
  }

  /**
   * Unpacks and clears the counters of the hops from {@code firstHop} up to {@code endHop}.
   *
   * @param columns receives the hops that have a count, as {@link LinkRows#addBlock} takes them
   * @return the mask of those hops
   */
  long takeBlock(int firstHop, int endHop, long[][] columns) {
    int firstCarry = carries.findCeilingIndex((long) firstHop << COLUMN_BITS);
    int endCarry = carries.findCeilingIndex((long) endHop << COLUMN_BITS);
    long carryMask = 0;
    for (int carry = firstCarry; carry < endCarry; carry++) {
      carryMask |= carries.getCountAt(carry) == 0 ? 0 : getRowBit(carry, firstHop);
    }
    long rowMask = moveWords(firstHop, endHop, carryMask);
    if (rowMask == 0) {
      return 0;
    }

    int rowCount = Long.bitCount(rowMask);
    for (Column column : COLUMNS) {
      unpackColumn(blockWords[column.word], column.field, rowCount, columns[column.index]);
    }
    for (int carry = firstCarry; carry < endCarry; carry++) {
      int column = (int) carries.getKeyAt(carry) & ((1 << COLUMN_BITS) - 1);
      if (carries.getCountAt(carry) != 0) {
        columns[column][Long.bitCount(rowMask & (getRowBit(carry, firstHop) - 1))] +=
            carries.takeCountAt(carry);
      }
    }
    subtractColumn(columns[LinkRows.SCORED], columns[LinkRows.UNSCORED], rowCount);
    subtractColumn(columns[LinkRows.ACK_SCORED], columns[LinkRows.ACK_UNSCORED], rowCount);
    return rowMask;
  }

  /** {@code words} is the field, which the caller's loop would otherwise load in each iteration. */
  void addWords(long[] words, int hop, int role, long countWord, long loadWord) {
    int offset = hop * WORD_COUNT;
    long loads = words[offset + LOAD_WORD] + loadWord;
    words[offset + LOAD_WORD] = loads;
    long counts = words[offset + role * ACK_WORD] + countWord;
    words[offset + role * ACK_WORD] = counts;
    if (((counts & COUNT_CARRY_BITS) | (loads & LOAD_CARRY_BITS)) != 0) {
      moveCarries(hop, role * ACK_WORD, COUNT_CARRY_BITS);
      moveCarries(hop, LOAD_WORD, LOAD_CARRY_BITS);
    }
  }

  private void moveCarries(int hop, int word, long carryBits) {
    int offset = hop * WORD_COUNT + word;
    long setBits = words[offset] & carryBits;
    words[offset] ^= setBits;
    for (Column column : COLUMNS) {
      if (column.word == word && (setBits & column.field.getCarryBit()) != 0) {
        addCarry(hop, column.index, column.field.getCarryValue());
      }
    }
  }

  private void addExcessLoad(int hop, HopIncrements increments, int index) {
    addCarry(hop, LinkRows.LOAD, increments.loads[index] & ~PACKED_LOAD_MASK);
    addCarry(hop, LinkRows.LOAD_VARIANCE, increments.variances[index] & ~PACKED_LOAD_MASK);
  }

  private void addCarry(int hop, int column, long value) {
    carries.add((long) hop << COLUMN_BITS | column, value);
  }

  /** Java has no prefetch instruction; a loop of nothing but loads comes closest. */
  private void prefetchWords(int[] hops, int stepCount, int firstWord) {
    long[] words = this.words;
    long sum = 0;
    for (int step = 0; step < stepCount; step++) {
      int offset = hops[step] * WORD_COUNT + firstWord;
      sum += words[offset] + words[offset + 1];
    }
    prefetchSum = sum;
  }

  private long getRowBit(int carry, int firstHop) {
    return 1L << ((carries.getKeyAt(carry) >> COLUMN_BITS) - firstHop);
  }

  /**
   * Moves the rows of {@code carryMask} and those with a count to {@link #blockWords}; returns
   * their mask.
   */
  private long moveWords(int firstHop, int endHop, long carryMask) {
    long rowMask = carryMask;
    for (int hop = firstHop; hop < endHop; hop++) {
      int offset = hop * WORD_COUNT;
      long bits = words[offset + DATA_WORD] | words[offset + LOAD_WORD] | words[offset + ACK_WORD];
      rowMask |= -bits >>> 63 << (hop - firstHop);
    }
    int row = 0;
    for (long rows = rowMask; rows != 0; rows &= rows - 1, row++) {
      int hop = firstHop + Long.numberOfTrailingZeros(rows);
      int offset = hop * WORD_COUNT;
      blockWords[DATA_WORD][row] = words[offset + DATA_WORD];
      blockWords[LOAD_WORD][row] = words[offset + LOAD_WORD];
      blockWords[ACK_WORD][row] = words[offset + ACK_WORD];
      words[offset + DATA_WORD] = 0;
      words[offset + LOAD_WORD] = 0;
      words[offset + ACK_WORD] = 0;
    }
    return rowMask;
  }

  private static void unpackColumn(long[] words, PackedField field, int rowCount, long[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = field.unpackValue(words[row]);
    }
  }

  /** Stops at 0, since a host link has {@link LinkRows#UNTRACED_AMBIGUOUS} but no ACKs. */
  private static void subtractColumn(long[] values, long[] subtrahends, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = Math.max(0, values[row] - subtrahends[row]);
    }
  }

  private static Column[] createColumns() {
    List<Column> columns =
        new ArrayList<>(
            List.of(
                new Column(LinkRows.SCORED, DATA_WORD, HopIncrements.RECORDS),
                new Column(LinkRows.UNSCORED, DATA_WORD, HopIncrements.UNSCORED),
                new Column(LinkRows.NON_ARRIVALS, DATA_WORD, HopIncrements.NON_ARRIVALS),
                new Column(LinkRows.LOAD, LOAD_WORD, HopIncrements.LOAD),
                new Column(LinkRows.LOAD_VARIANCE, LOAD_WORD, HopIncrements.VARIANCE),
                new Column(LinkRows.ACK_SCORED, ACK_WORD, HopIncrements.RECORDS),
                new Column(LinkRows.ACK_UNSCORED, ACK_WORD, HopIncrements.UNSCORED)));
    for (int band = 0; band < HopIncrements.OUTLIERS.size(); band++) {
      PackedField field = HopIncrements.OUTLIERS.get(band);
      columns.add(new Column(LinkRows.OUTLIERS + band, DATA_WORD, field));
      columns.add(new Column(LinkRows.ACK_OUTLIERS + band, ACK_WORD, field));
    }
    return columns.toArray(Column[]::new);
  }

  private static long computeCarryBits(int word) {
    return Arrays.stream(COLUMNS)
        .filter(column -> column.word == word)
        .mapToLong(column -> column.field.getCarryBit())
        .sum();
  }
}
