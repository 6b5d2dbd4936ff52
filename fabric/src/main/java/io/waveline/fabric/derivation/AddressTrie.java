package io.waveline.fabric.derivation;

import io.waveline.fabric.HostRange;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * A compressed binary trie of host addresses. Its leaves are blocks: the largest subtrees whose
 * hosts are all on the same switches, numbered in address order.
 */
final class AddressTrie {
  private static final int NO_LABEL = -1;

  private final List<Node> roots = new ArrayList<>();
  private final IntArrayList blockHosts = new IntArrayList();

  private record Node(Prefix prefix, int startBlock, int endBlock, List<Node> children) {}

  private record Host(Prefix route, int device, int attachmentGroup) {}

  /** A label for every block, as runs. A block before the first run has that run's label. */
  static final class LabelRuns {
    private final IntArrayList startBlocks = new IntArrayList();
    private final IntArrayList labels = new IntArrayList();

    void add(int startBlock, int label) {
      if (labels.isEmpty() || labels.topInt() != label) {
        startBlocks.add(labels.isEmpty() ? 0 : startBlock);
        labels.add(label);
      }
    }

    private int getEndBlock(int run) {
      return run + 1 < labels.size() ? startBlocks.getInt(run + 1) : Integer.MAX_VALUE;
    }

    private int countBlocks(int run, Node node) {
      return Math.min(getEndBlock(run), node.endBlock())
          - Math.max(startBlocks.getInt(run), node.startBlock());
    }
  }

  AddressTrie(Topology topology) {
    List<Host> hosts = new ArrayList<>();
    for (HostRange range : HostRange.listInRoutedOrder(topology)) {
      Prefix route = range.toRoutedRange(topology).findFirstPrefix();
      if (hosts.isEmpty() || !hosts.getLast().route().equals(route)) {
        hosts.add(new Host(route, range.host(), topology.getAttachmentGroup(range.host())));
      }
    }
    int ipv4Count = (int) hosts.stream().filter(host -> host.route().address().isIpv4()).count();
    for (List<Host> family :
        List.of(hosts.subList(0, ipv4Count), hosts.subList(ipv4Count, hosts.size()))) {
      if (!family.isEmpty()) {
        roots.add(createNode(family));
      }
    }
  }

  int getBlockCount() {
    return blockHosts.size();
  }

  /** Returns the device index of one of the block's hosts. */
  int getHost(int block) {
    return blockHosts.getInt(block);
  }

  /** Gives a small set of prefixes whose longest match for every block has the block's label. */
  void aggregatePrefixes(LabelRuns runs, ObjIntConsumer<Prefix> consumer) {
    if (!runs.labels.isEmpty()) {
      roots.forEach(root -> aggregateNode(root, runs, 0, NO_LABEL, consumer));
    }
  }

  /** A node gets an entry if a majority of its blocks has another label than it inherits. */
  private static void aggregateNode(
      Node node, LabelRuns runs, int firstRun, int inherited, ObjIntConsumer<Prefix> consumer) {
    while (runs.getEndBlock(firstRun) <= node.startBlock()) {
      firstRun++;
    }
    int lastRun = firstRun;
    while (runs.getEndBlock(lastRun) < node.endBlock()) {
      lastRun++;
    }
    int majority = findMajorityLabel(node, runs, firstRun, lastRun);
    if (majority != NO_LABEL && majority != inherited) {
      consumer.accept(node.prefix(), majority);
      inherited = majority;
    }
    if (lastRun > firstRun) {
      for (Node child : node.children()) {
        aggregateNode(child, runs, firstRun, inherited, consumer);
      }
    }
  }

  /** The Boyer-Moore majority vote, with each run weighted by its blocks under the node. */
  private static int findMajorityLabel(Node node, LabelRuns runs, int firstRun, int lastRun) {
    int candidate = NO_LABEL;
    int lead = 0;
    for (int run = firstRun; run <= lastRun; run++) {
      int label = runs.labels.getInt(run);
      lead += label == candidate ? runs.countBlocks(run, node) : -runs.countBlocks(run, node);
      if (lead < 0) {
        candidate = label;
        lead = -lead;
      }
    }
    int blockCount = 0;
    for (int run = firstRun; run <= lastRun; run++) {
      blockCount += runs.labels.getInt(run) == candidate ? runs.countBlocks(run, node) : 0;
    }
    return 2 * blockCount > node.endBlock() - node.startBlock() ? candidate : NO_LABEL;
  }

  private Node createNode(List<Host> hosts) {
    Host first = hosts.getFirst();
    Prefix prefix = first.route();
    while (!prefix.contains(hosts.getLast().route().address())) {
      prefix = Prefix.containing(prefix.address(), prefix.length() - 1);
    }
    int startBlock = getBlockCount();
    if (hosts.stream().allMatch(host -> host.attachmentGroup() == first.attachmentGroup())) {
      blockHosts.add(first.device());
      return new Node(prefix, startBlock, startBlock + 1, List.of());
    }
    Prefix lowerHalf = new Prefix(prefix.address(), prefix.length() + 1);
    int split = 1;
    while (lowerHalf.contains(hosts.get(split).route().address())) {
      split++;
    }
    List<Node> children =
        List.of(
            createNode(hosts.subList(0, split)), createNode(hosts.subList(split, hosts.size())));
    return new Node(prefix, startBlock, getBlockCount(), children);
  }
}
