package io.waveline.window;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.waveline.common.Windows;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One period of maintenance, as a line of {@code maintenance.jsonl}. It applies to every window
 * that overlaps the half-open span from {@code startMs} to {@code endMs}.
 *
 * @param id empty in a dataset that has none
 */
public record Maintenance(
    String id,
    @Nullable String link,
    @Nullable String device,
    @Nullable String region,
    String reason,
    long startMs,
    long endMs) {

  @JsonIgnore
  public MaintenanceTarget getTarget() {
    return MaintenanceTarget.selectTarget(link, device, region);
  }

  public Maintenance withSpan(long newStartMs, long newEndMs) {
    return new Maintenance(id, link, device, region, reason, newStartMs, newEndMs);
  }

  public Maintenance withTarget(MaintenanceTarget target) {
    return new Maintenance(
        id,
        target.scope() == MaintenanceTarget.Scope.LINK ? target.name() : null,
        target.scope() == MaintenanceTarget.Scope.DEVICE ? target.name() : null,
        target.scope() == MaintenanceTarget.Scope.REGION ? target.name() : null,
        reason,
        startMs,
        endMs);
  }

  public boolean appliesToWindow(long windowStartMs) {
    return startMs < endMs && startMs < windowStartMs + Windows.LENGTH_MS && windowStartMs < endMs;
  }

  public String formatSummary() {
    return "%s of %s until %s: %s".formatted(id, getTarget(), Instant.ofEpochMilli(endMs), reason);
  }
}
