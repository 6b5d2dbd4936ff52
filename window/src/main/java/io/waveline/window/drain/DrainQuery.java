package io.waveline.window.drain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open drain, of which the localizer is to give a {@link DrainObservation}.
 *
 * @param ignoredLinks the {@link DrainObservation#ignoredLinks} of its first observation, if any
 */
public record DrainQuery(
    String id, DrainTarget target, boolean isPending, @Nullable List<String> ignoredLinks) {}
