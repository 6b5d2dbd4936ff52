package io.waveline.drain.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A drain that is open or whose grant is still valid, of which the localizer is to give a {@link
 * DrainObservation}.
 *
 * @param grantedMs in the time of the windows. In a replay, that of the request stands in for it
 * @param ignoredLinks the {@link DrainObservation#ignoredLinks} of its first observation, if any
 */
public record DrainQuery(
    String id,
    DrainTarget target,
    Drain.State state,
    @Nullable Long grantedMs,
    @Nullable List<String> ignoredLinks) {
  public boolean isPending() {
    return state == Drain.State.PENDING;
  }
}
