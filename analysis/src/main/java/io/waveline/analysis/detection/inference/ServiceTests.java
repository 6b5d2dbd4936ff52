package io.waveline.analysis.detection.inference;

import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.analysis.detection.inference.ServiceEvidence.Service;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.analysis.detection.scoring.Severity;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Tests whether slow services explain the slow flows of a host. A link slows several services, and
 * all from the same moment; services become slow one at a time.
 */
final class ServiceTests {
  /** The evidence that other services must give, in nats. */
  private static final double MARGIN = 6;

  /** Each service's own evidence already allows for its variation, so their sum needs less. */
  private static final double SUM_DISCOUNT = 2;

  /** The evidence that the services beyond the two slowest must give to prove a fault alone. */
  private static final double REST_MARGIN = 10;

  private static final double REST_TOLERANCE = 1.5;
  private static final double MIN_REST_COUNT = 0.03;

  /** Services that are tested together must have this share of the host's excess rate. */
  private static final double MIN_RATE_SHARE = 0.15;

  private static final double POOLED_TOLERANCE = 1.4;

  /** A host that has only one service, and this many slow flows, is taken to have a link fault. */
  private static final double SOLE_SERVICE_SHARE = 0.97;

  private static final int SOLE_SERVICE_FLOW_COUNT = 10;

  /** A port is slow on many hosts if it has this share of the slow flows of each. */
  private static final double MIN_CONFINED_SHARE = 0.9;

  private static final double MIN_SLOW_HOST_SCORE = 10;
  private static final int MIN_SLOW_HOST_COUNT = 3;
  private static final double MIN_SLOW_HOST_SHARE = 0.005;

  private static final double SLOW_HOST_OCTAVES = 0.5;
  private static final int MIN_SLOW_HOST_SERVICES = 4;

  private static final double MIN_SPARED_FLOW_COUNT = 15;
  private static final double MIN_SMALL_FLOW_SHARE = 0.3;
  private static final double MAX_CLIENT_SHARE = 0.15;

  private final Episode episode;
  private final int pattern;
  private final int strongestBand;
  private final List<Service> services;

  /** By band: the excess that the other hosts of the rack have too. */
  private final double[] rackCounts;

  /** The margin grows with the number of windows in which chance could have reached it. */
  private final double margin;

  private final double tolerance;

  /** One service of such a host can have had too many outliers all along, so it is no witness. */
  private final boolean isSlowHost;

  ServiceTests(Candidate candidate, IntToDoubleFunction rackExcess, Observation observation) {
    episode = candidate.episode;
    pattern = candidate.getPattern();
    strongestBand = episode.findStrongestBand(pattern);
    services = episode.services.rankServices();
    rackCounts = IntStream.range(0, BAND_COUNT).mapToDouble(rackExcess).toArray();
    double slownessOctaves = observation.hosts().getSlownessOctaves(candidate.link);
    tolerance = ServiceEvidence.computeTolerance(episode.windowCount, slownessOctaves);
    isSlowHost = slownessOctaves >= SLOW_HOST_OCTAVES;
    margin = MARGIN + FastLog.log(episode.windowCount);
  }

  /**
   * Returns the ports that are slow on many hosts whose other services are not. A host that has
   * only such a service shows nothing about its link.
   */
  static Set<Integer> findWidelySlowPorts(Collection<Candidate> hostCandidates, int hostCount) {
    Map<Integer, Integer> hostCounts = new HashMap<>();
    for (Candidate candidate : hostCandidates) {
      ServiceEvidence evidence = candidate.episode.services;
      if (candidate.getScore() >= MIN_SLOW_HOST_SCORE
          && candidate.alarm == null
          && evidence.getTopShare() >= MIN_CONFINED_SHARE) {
        List<Service> ranked = evidence.rankServices();
        if (getTopRecordShare(ranked) < SOLE_SERVICE_SHARE) {
          hostCounts.merge(ranked.getFirst().port, 1, Integer::sum);
        }
      }
    }
    hostCounts
        .values()
        .removeIf(count -> count < Math.max(MIN_SLOW_HOST_COUNT, MIN_SLOW_HOST_SHARE * hostCount));
    return hostCounts.keySet();
  }

  Decision testServices(Set<Integer> widelySlowPorts) {
    if (services.isEmpty() || services.getFirst().port == 0) {
      return new Decision(
          Cause.SERVICE, true, List.of(), "most slow flows belong to no frequent service");
    }
    Service top = services.getFirst();
    double recordShare = getTopRecordShare(services);
    boolean isSoleService =
        recordShare >= SOLE_SERVICE_SHARE
            && !widelySlowPorts.contains(top.port)
            && episode.rivals.totals[strongestBand] >= SOLE_SERVICE_FLOW_COUNT;
    boolean areSeveralSlow =
        services.stream()
            .anyMatch(service -> (service == top || service.hasOnset()) && areOthersSlow(service));
    return new Decision(
        Cause.SERVICE,
        isSoleService || isRestSlow() || (areSeveralSlow && !areTwoServersSlow()),
        List.of(top.port),
        String.format(
            Locale.ROOT,
            "port %d has %.0f%% of the host's records and %.0f%% of the slow flows",
            top.port,
            100 * recordShare,
            100 * episode.services.getTopShare()));
  }

  /**
   * Tests the services that became slow with {@code first}, by the sum of their evidence and as one
   * pool.
   */
  private boolean areOthersSlow(Service first) {
    List<Service> others =
        services.stream()
            .filter(service -> service != first && service.coincidesWith(first))
            .skip(isSlowHost && services.size() >= MIN_SLOW_HOST_SERVICES ? 1 : 0)
            .toList();
    if (first != services.getFirst() && computeEvidence(first) < margin) {
      return false;
    }
    double evidence = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      double expected =
          POOLED_TOLERANCE
                  * Math.max(0.02 * episode.rivals.expected[band], sumExpected(others, band))
              + rackCounts[band];
      evidence +=
          episode.computeEvidence(pattern, band, sumCounts(others, band) - expected, expected);
    }
    return sumEvidence(others) >= margin - SUM_DISCOUNT
        || (evidence >= margin
            && Math.max(compareRates(others, 0), compareRates(others, strongestBand))
                >= MIN_RATE_SHARE);
  }

  /**
   * Loss spares services with only small flows, and any fault slows the host as a client too. Small
   * slow flows of two servers beside healthy services are therefore no fault.
   */
  private boolean areTwoServersSlow() {
    List<Service> slow = services.subList(0, Math.min(2, services.size()));
    List<Service> others = services.subList(slow.size(), services.size());
    double slowCount = sumServices(slow, Service::getSlowCount);
    return strongestBand != Severity.STALLED
        && getRecordShare(others) * slowCount >= MIN_SPARED_FLOW_COUNT
        && sumServices(slow, Service::getSmallSlowCount) >= MIN_SMALL_FLOW_SHARE * slowCount
        && sumServices(slow, Service::getClientSlowCount) <= MAX_CLIENT_SHARE * slowCount
        && others.stream().noneMatch(service -> computeEvidence(service) >= margin)
        && compareRates(others, strongestBand) < MIN_RATE_SHARE / 2;
  }

  /**
   * Each service pays a nat. The rack's excess is spread over the services, except for the one that
   * it would explain best, which may be slow in the whole rack.
   */
  private double sumEvidence(List<Service> subset) {
    double sum = 0;
    double maxExplained = 0;
    for (Service service : subset) {
      double share = getRecordShare(List.of(service));
      double[] spreadCounts = Arrays.stream(rackCounts).map(count -> share * count).toArray();
      double evidence = Math.max(1, service.computeEvidence(spreadCounts, tolerance));
      sum += evidence - 1;
      maxExplained = Math.max(maxExplained, evidence - Math.max(1, computeEvidence(service)));
    }
    return sum - maxExplained;
  }

  /** Two services can be slow at once, on the host or in its rack, but not three. */
  private boolean isRestSlow() {
    double[] noCounts = new double[BAND_COUNT];
    List<Service> rest =
        services.stream()
            .sorted(
                Comparator.comparingDouble(
                    service -> -service.computeEvidence(noCounts, REST_TOLERANCE)))
            .skip(2)
            .toList();
    double evidence = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      evidence +=
          FastLog.computeExcessEvidence(
              sumCounts(rest, band), REST_TOLERANCE * (MIN_REST_COUNT + sumExpected(rest, band)));
    }
    return evidence >= REST_MARGIN;
  }

  private double computeEvidence(Service service) {
    return service.computeEvidence(rackCounts, tolerance);
  }

  /** Returns the excess rate of {@code others} over that of all flows, from a band on. */
  private double compareRates(List<Service> others, int firstBand) {
    double otherExcess = 0;
    double excess = 0;
    for (int band = firstBand; band < BAND_COUNT; band++) {
      otherExcess += sumCounts(others, band) - sumExpected(others, band) - rackCounts[band];
      excess += episode.rivals.totals[band] - episode.rivals.expected[band];
    }
    return otherExcess / Math.max(1e-6, getRecordShare(others) * excess);
  }

  private static double getTopRecordShare(List<Service> ranked) {
    return ranked.getFirst().getTotalRecordCount()
        / Math.max(1, sumServices(ranked, Service::getTotalRecordCount));
  }

  private double getRecordShare(List<Service> subset) {
    return sumServices(subset, Service::getRecordCount)
        / Math.max(1, sumServices(services, Service::getRecordCount));
  }

  private static double sumCounts(List<Service> subset, int band) {
    return sumServices(subset, service -> service.getCount(band));
  }

  private static double sumExpected(List<Service> subset, int band) {
    return sumServices(subset, service -> service.getExpectedCount(band));
  }

  private static double sumServices(List<Service> subset, ToDoubleFunction<Service> count) {
    return subset.stream().mapToDouble(count).reduce(0, Double::sum);
  }
}
