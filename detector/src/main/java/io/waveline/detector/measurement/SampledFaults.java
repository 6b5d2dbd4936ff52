package io.waveline.detector.measurement;

import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.FaultSource;
import io.waveline.detector.sampling.SampledLossMonitor;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The losses that sampled headers show, as a {@link FaultSource}. */
final class SampledFaults implements FaultSource {
  private final SampledLossMonitor headers;
  private Map<Integer, Conclusion> conclusions = Map.of();
  private Set<Integer> lossyLinks = Set.of();

  SampledFaults(SampledLossMonitor headers) {
    this.headers = headers;
  }

  /** Call this after the monitor has taken in the window. */
  void setConclusions(Map<Integer, Conclusion> conclusionsByLink) {
    conclusions = conclusionsByLink;
    lossyLinks = headers.listLossyLinks().boxed().collect(Collectors.toSet());
  }

  @Override
  public IntStream listSuspectedLinks() {
    return headers.listLossyLinks();
  }

  @Override
  public Optional<Conclusion> findConclusion(int link) {
    return Optional.ofNullable(conclusions.get(link));
  }

  @Override
  public boolean showsImpairment(int link) {
    return lossyLinks.contains(link);
  }

  @Override
  public boolean overridesDurations() {
    return true;
  }
}
