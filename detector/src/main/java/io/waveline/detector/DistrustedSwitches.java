package io.waveline.detector;

import io.waveline.detector.baseline.ExportProfile;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.Set;
import java.util.stream.Collectors;

/** The switches whose hashes a window treats as opaque, because their records contradict them. */
public final class DistrustedSwitches {
  private DistrustedSwitches() {}

  /** {@code checkpoint} is the one with which the window of {@code context} began. */
  public static Set<String> readNames(Checkpoint checkpoint, WindowContext context) {
    ExportProfile profile = ExportProfile.readFrom(checkpoint);
    if (context.hasNewTopology()) {
      profile.renumberSwitches(
          new TopologyChange(context.previousTopology(), context.topology())::mapSwitch);
    }
    return profile.findDistrustedSwitches().stream()
        .mapToObj(context.topology()::getDeviceName)
        .collect(Collectors.toUnmodifiableSet());
  }
}
