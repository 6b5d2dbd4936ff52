package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AdvisoryCause;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What an advisory names. It holds ids, and so outlasts a change of the topology.
 *
 * @param linkIds stored sorted
 * @param device the name of the host or switch that may be at fault, or empty
 */
record Subject(AdvisoryCause cause, List<String> linkIds, String device) {
  Subject {
    linkIds = linkIds.stream().sorted().toList();
  }

  boolean isSuspectedFault() {
    return cause == AdvisoryCause.SUSPECTED_FAULT;
  }

  boolean isSwitch() {
    return cause == AdvisoryCause.SWITCH;
  }

  /** Returns whether both name one switch, whichever of its ports they list. */
  boolean hasSameSwitch(Subject other) {
    return isSwitch() && other.isSwitch() && device.equals(other.device);
  }

  /** Returns the subject of a switch without the ids that are no longer those of its links. */
  Subject retainPorts(Topology topology) {
    int switchDevice = topology.findDevice(device);
    return new Subject(
        cause,
        listLinks(topology)
            .filter(
                link ->
                    topology.getSourceDevice(2 * link) == switchDevice
                        || topology.getTargetDevice(2 * link) == switchDevice)
            .mapToObj(topology::getLinkId)
            .toList(),
        device);
  }

  Subject addLinks(Subject other) {
    return new Subject(
        cause, Stream.concat(linkIds.stream(), other.linkIds.stream()).distinct().toList(), device);
  }

  boolean containsLink(String linkId) {
    return Collections.binarySearch(linkIds, linkId) >= 0;
  }

  /** Returns the links that are in {@code topology}. */
  IntStream listLinks(Topology topology) {
    return linkIds.stream().mapToInt(topology::findLink).filter(link -> link != Topology.NONE);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeString(cause.name())
        .writeList(linkIds, (id, _) -> writer.writeString(id))
        .writeString(device);
  }

  static Subject readFrom(BinaryReader reader) {
    return new Subject(
        AdvisoryCause.valueOf(reader.readString()),
        reader.readList(BinaryReader::readString),
        reader.readString());
  }
}
