package io.waveline.detector.drains;

import io.waveline.detector.drains.LoadRequest.SwitchInputs;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.UnexportedLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Builds the {@link LoadRequest} of a window on the localizer. */
public final class LoadRequests {
  private final Observation observation;
  private final Topology topology;
  private final OutsideLoad outside;
  private final Int2ObjectMap<SwitchInputs> inputsBySwitch = new Int2ObjectOpenHashMap<>();

  public LoadRequests(Observation observation, CounterMap statistics, OutsideLoad outside) {
    this.observation = observation;
    this.outside = outside;
    topology = observation.getTopology();
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      if (observation.coverage().getCoverage(device) < 1) {
        inputsBySwitch.put(
            device, SwitchInputs.createEmpty((float) observation.coverage().getCoverage(device)));
      }
    }
    statistics.forEachCounter(
        Statistic.AMBIGUOUS_LOAD_KIB,
        (index, kibibytes) -> addUntracedBytes(index >> 1, index & 1, 0x1p10 * (double) kibibytes));
    BitSet unexportedSwitches = UnexportedLoad.findSwitches(statistics);
    for (int direction = 0; direction < 2; direction++) {
      addUnexportedBytes(statistics, unexportedSwitches, direction);
      double[] bytes = outside.estimateBytes(topology, direction == 1, false);
      double[] meanBytes = outside.estimateBytes(topology, direction == 1, true);
      for (int device = 0; device < bytes.length; device++) {
        if (bytes[device] + meanBytes[device] > 0) {
          getInputs(device).outsideBytes()[direction] = (float) bytes[device];
          getInputs(device).meanOutsideBytes()[direction] = (float) meanBytes[device];
        }
      }
    }
  }

  private SwitchInputs getInputs(int device) {
    return inputsBySwitch.computeIfAbsent(device, (int _) -> SwitchInputs.createEmpty(1));
  }

  private void addUntracedBytes(int device, int direction, double bytes) {
    if (bytes > 0 && topology.getTier(device) == 1) {
      getInputs(device).untracedBytes()[direction] += (float) bytes;
    }
  }

  /** What an upper switch cannot attribute to a rack may be that of any which does not export. */
  private void addUnexportedBytes(CounterMap statistics, BitSet switches, int direction) {
    FabricLayout layout = FabricLayout.of(topology);
    for (int device : switches.stream().toArray()) {
      double bytes = UnexportedLoad.computeExcessBytes(statistics, device, direction);
      if (topology.getTier(device) == 1) {
        addUntracedBytes(device, direction, bytes);
      } else {
        listRacksBelow(device)
            .filter(rack -> !layout.isExporting(rack))
            .forEach(rack -> addUntracedBytes(rack, direction, bytes));
      }
    }
  }

  private IntStream listRacksBelow(int device) {
    int tier = topology.getTier(device);
    return tier == 1
        ? IntStream.of(device)
        : listNeighbors(device)
            .filter(neighbor -> topology.getTier(neighbor) < tier)
            .distinct()
            .flatMap(this::listRacksBelow)
            .distinct();
  }

  private IntStream listNeighbors(int device) {
    return topology.listEgressLinks(device).map(topology::getTargetDevice);
  }

  /**
   * Returns the request to each link partition.
   *
   * @param impairedLinks those with an alarm or an advisory before this window
   * @param candidateLinks those that this window can name
   * @param requestedLinks those of drains and of scheduled maintenance
   */
  public List<byte[]> encodeRequests(
      PartitionLayout layout, BitSet impairedLinks, BitSet candidateLinks, BitSet requestedLinks) {
    BitSet listedLinks = (BitSet) candidateLinks.clone();
    listedLinks.or(impairedLinks);
    observation.listUnobservedLinks().forEach(listedLinks::set);
    BitSet listedRacks = findRacks(listedLinks);
    BitSet requestedRacks = findRacks(requestedLinks);
    requestedRacks.andNot(listedRacks);
    LoadRequest request =
        new LoadRequest(
            observation.coverage().isComplete(),
            findSuppressedLinks(impairedLinks),
            listedRacks,
            requestedRacks,
            inputsBySwitch,
            findOutsideHostBytes());
    return IntStream.range(0, layout.getLinkPartitionCount())
        .mapToObj(partition -> request.encode(layout.getLinks(partition)))
        .toList();
  }

  /** Returns the racks at the ends of {@code links}, and those that can take their traffic. */
  private BitSet findRacks(BitSet links) {
    BitSet ownRacks = new BitSet();
    links.stream()
        .filter(link -> !topology.isHostLink(link) || topology.isMultihomedLink(link))
        .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
        .map(topology::getSourceDevice)
        .filter(device -> topology.getTier(device) == 1)
        .forEach(ownRacks::set);
    BitSet racks = (BitSet) ownRacks.clone();
    ownRacks.stream()
        .flatMap(this::listNeighbors)
        .filter(neighbor -> topology.getTier(neighbor) == 1 || topology.hasMultihomedHosts())
        .flatMap(
            neighbor ->
                topology.isHost(neighbor)
                    ? Arrays.stream(topology.listAttachedSwitches(neighbor))
                    : IntStream.of(neighbor))
        .filter(device -> topology.getTier(device) == 1)
        .forEach(racks::set);
    return racks;
  }

  /**
   * A fault also suppresses the flows whose ACKs cross it. Their data takes the other links of its
   * lower switch, or within a tier those of either end.
   */
  private BitSet findSuppressedLinks(BitSet impairedLinks) {
    BitSet links = new BitSet();
    impairedLinks.stream()
        .filter(link -> !topology.isHostLink(link))
        .flatMap(
            link ->
                PathlessLoad.isWithinTier(link, topology)
                    ? IntStream.of(2 * link, 2 * link + 1)
                    : IntStream.of(2 * link))
        .map(topology::getSourceDevice)
        .distinct()
        .flatMap(topology::listLinks)
        .forEach(links::set);
    return links;
  }

  /**
   * No record shows which host an outside destination is behind. A host that sends outside traffic
   * may therefore receive all that leaves through its racks.
   */
  private Map<Integer, float[]> findOutsideHostBytes() {
    Map<Integer, Double> leavingBytesBySwitch = outside.estimateLeavingBytes(topology);
    Map<Integer, float[]> bytesByLink = new TreeMap<>();
    for (int host : observation.outsideFlows().findHosts().stream().toArray()) {
      if (topology.getPortCount(host) > 1) {
        double sentBytes = observation.outsideFlows().getHostBytes(host, 0);
        double receivedBytes = observation.outsideFlows().getHostBytes(host, 1);
        double leavingBytes =
            Arrays.stream(topology.listAttachedSwitches(host))
                .mapToDouble(rack -> leavingBytesBySwitch.getOrDefault(rack, 0.0))
                .reduce(0, Double::sum);
        bytesByLink.put(
            topology.listLinks(host).min().orElseThrow(),
            new float[] {
              (float) sentBytes, (float) Math.max(receivedBytes, sentBytes > 0 ? leavingBytes : 0)
            });
      }
    }
    return bytesByLink;
  }
}
