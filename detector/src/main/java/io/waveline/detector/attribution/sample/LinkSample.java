package io.waveline.detector.attribution.sample;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The flows that were sampled on one link in its latest windows, and the link's load over time. */
public final class LinkSample {
  /** Two minutes, the time within which a fault must be named. */
  private static final int MAX_WINDOW_COUNT = 24;

  private final List<List<LinkFlow>> windows = new ArrayList<>();
  private final List<LoadTimeline> loads;

  public LinkSample() {
    this(List.of(new LoadTimeline(), new LoadTimeline()));
  }

  private LinkSample(List<LoadTimeline> loads) {
    this.loads = loads;
  }

  /** Adds one window's flows, and removes the oldest windows beyond {@code maxFlowCount} flows. */
  public void addWindow(List<LinkFlow> flows, int maxFlowCount) {
    windows.add(flows);
    int flowCount = windows.stream().mapToInt(List::size).sum();
    while (windows.size() > MAX_WINDOW_COUNT || (windows.size() > 1 && flowCount > maxFlowCount)) {
      flowCount -= windows.removeFirst().size();
    }
  }

  /** Removes the flows that began before {@code timeMs}. */
  public void removeFlowsBefore(long timeMs) {
    windows.replaceAll(window -> window.stream().filter(flow -> flow.startMs() >= timeMs).toList());
  }

  /** Returns the flows in order of {@link LinkFlow#getExposureMs}. */
  public List<LinkFlow> listFlows() {
    return ReverseRecords.joinRecords(windows.stream().flatMap(List::stream).toList()).stream()
        .sorted(Comparator.comparingLong(LinkFlow::getExposureMs))
        .toList();
  }

  public LoadTimeline getLoad(int direction) {
    return loads.get(direction);
  }

  public void writeTo(BinaryWriter writer) {
    loads.forEach(load -> load.writeTo(writer));
    writer.writeVarLong(windows.size());
    long previousStartMs = 0;
    for (List<LinkFlow> window : windows) {
      writer.writeVarLong(window.size());
      for (LinkFlow flow : window) {
        flow.writeTo(writer, previousStartMs);
        previousStartMs = flow.startMs();
      }
    }
  }

  public static LinkSample readFrom(BinaryReader reader) {
    LinkSample sample =
        new LinkSample(List.of(LoadTimeline.readFrom(reader), LoadTimeline.readFrom(reader)));
    long previousStartMs = 0;
    for (int windowCount = reader.readVarInt(); windowCount > 0; windowCount--) {
      List<LinkFlow> window = new ArrayList<>();
      for (int flowCount = reader.readVarInt(); flowCount > 0; flowCount--) {
        window.add(LinkFlow.readFrom(reader, previousStartMs));
        previousStartMs = window.getLast().startMs();
      }
      sample.windows.add(window);
    }
    return sample;
  }
}
