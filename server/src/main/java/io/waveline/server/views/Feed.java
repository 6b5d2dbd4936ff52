package io.waveline.server.views;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.FeedOffsets;
import io.waveline.server.NodeAccess;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The two published feeds, which are served and delivered in the same way. */
public enum Feed {
  ALARMS,
  ADVISORIES;

  public String getPath() {
    return "/api/v1/" + getName();
  }

  private String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the key of a receiver's cursor in the state. A receiver's name has no slash. */
  public String getCursorKey(String receiver) {
    return this == ALARMS ? receiver : receiver + "/advisories";
  }

  public FeedOffsets getOffsets(ClusterState state) {
    return this == ALARMS ? state.getAlarmOffsets() : state.getAdvisoryOffsets();
  }

  public List<RestoreEvent> listRestores(ClusterState state) {
    return getOffsets(state).listGaps().stream()
        .map(gap -> RestoreEvent.of(getName(), gap, getOpenEvents(state)))
        .toList();
  }

  /** Returns the restore that superseded the event at {@code offset}, if there is one. */
  public Optional<RestoreEvent> findRestore(ClusterState state, long offset) {
    return listRestores(state).stream()
        .filter(restore -> restore.supersedesOffset(offset))
        .findFirst();
  }

  public List<FeedEvent> getOpenEvents(ClusterState state) {
    return List.copyOf(this == ALARMS ? state.getOpenAlarms() : state.getOpenAdvisories());
  }

  public List<FeedEvent> loadEvents(NodeAccess node, long afterOffset, int limit) {
    return List.copyOf(
        this == ALARMS
            ? node.<List<AlarmEvent>>load(
                (analyzer, callback) ->
                    analyzer.getHistory().loadAlarms(afterOffset, limit, callback))
            : node.<List<AdvisoryEvent>>load(
                (analyzer, callback) ->
                    analyzer.getHistory().loadAdvisories(afterOffset, limit, callback)));
  }
}
