package io.waveline.drain.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A drain that is open or whose grant is still valid, of which the localizer is to give a {@link
 * DrainObservation}.
 *
 * @param grantedMs in the time of the windows. In a replay, that of the request stands in for it
 * @param ignoredLinks the {@link DrainObservation#ignoredLinks} of its first observation, if any
 * @param wasUnseenInService whether a window before the grant did not show the link in service
 * @param mayBeStandby whether no window has shown the link in service, and none before the grant
 *     named it. A lack of records then does not show its drain
 */
public record DrainQuery(
    String id,
    DrainTarget target,
    Drain.State state,
    @Nullable Long grantedMs,
    @Nullable List<String> ignoredLinks,
    boolean wasUnseenInService,
    boolean mayBeStandby) {
  public boolean isPending() {
    return state == Drain.State.PENDING;
  }
}
