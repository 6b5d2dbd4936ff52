package io.waveline.evaluation;

import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.policy.Criterion;
import io.waveline.detector.policy.Decision;
import io.waveline.detector.policy.FaultEvidence;
import io.waveline.detector.policy.PolicyState;
import io.waveline.detector.policy.PositiveEvidencePolicy;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Set;

/** The default policy without some of its tests, or without the causes that know other events. */
public final class AblatedPolicy implements AlarmPolicy {
  /** These only establish that a link is anomalous. */
  private static final Set<Cause> ANOMALY_CAUSES =
      Set.of(CountCause.CHANCE, CountCause.CHRONIC_SLOWNESS, CountCause.VARIATION);

  private final AlarmPolicy policy;
  private final boolean hasCauses;

  public AblatedPolicy(Collection<Criterion> droppedCriteria, boolean hasCauses) {
    Set<Criterion> criteria = EnumSet.allOf(Criterion.class);
    droppedCriteria.forEach(criteria::remove);
    policy = new PositiveEvidencePolicy(criteria)::decide;
    this.hasCauses = hasCauses;
  }

  @Override
  public Decision decide(FaultEvidence evidence, PolicyState state) {
    return policy.decide(evidence, state);
  }

  @Override
  public boolean isRival(Cause cause) {
    return hasCauses || ANOMALY_CAUSES.contains(cause);
  }
}
