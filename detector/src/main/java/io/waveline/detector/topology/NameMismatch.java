package io.waveline.detector.topology;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.InterfaceName;
import io.waveline.window.MessageList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * An interface name that a switch reports for another ifindex than links.csv gives it.
 *
 * @param links the link that has the ifindex in links.csv, the one that has the name, or both
 */
public record NameMismatch(int device, InterfaceName reported, List<Integer> links) {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** Names of another convention than the inventory's contradict nothing. */
  static Optional<NameMismatch> find(Topology topology, int device, InterfaceName reported) {
    int listedLink = topology.findEgressLink(device, reported.ifindex());
    String listedName = listedLink == Topology.NONE ? "" : topology.getSourceInterface(listedLink);
    if (isSameName(listedName, reported.name())) {
      return Optional.empty();
    }
    List<Integer> links = new ArrayList<>();
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port);
      String name = topology.getSourceInterface(link);
      // An interface outside the inventory may have a name that only looks like an abbreviation.
      if (listedLink == Topology.NONE
          ? name.equalsIgnoreCase(reported.name())
          : isSameName(name, reported.name())) {
        links.add(link >> 1);
      }
    }
    if (listedLink != Topology.NONE
        && (!links.isEmpty()
            || isSameName(maskNumbers(listedName), maskNumbers(reported.name())))) {
      links.addFirst(listedLink >> 1);
    }
    return links.isEmpty()
        ? Optional.empty()
        : Optional.of(new NameMismatch(device, reported, links));
  }

  /** Of the sFlow among a window's {@code messages}, only {@code sflowMessages} count. */
  public static List<NameMismatch> listInWindow(
      Topology topology, MessageList messages, MessageList sflowMessages) {
    List<NameMismatch> mismatches = listInMessages(topology, messages, /* isSflow= */ false);
    mismatches.addAll(listInMessages(topology, sflowMessages, /* isSflow= */ true));
    return mismatches;
  }

  private static List<NameMismatch> listInMessages(
      Topology topology, MessageList messages, boolean isSflow) {
    List<NameMismatch> mismatches = new ArrayList<>();
    FlowMessage message = new FlowMessage();
    for (int index = 0; topology.hasInterfaceNames() && index < messages.size(); index++) {
      int device = messages.getExporterSwitch(index);
      if (device != Topology.NONE
          && messages.getMessage(index, message).hasCounters()
          && (message.getProtocol() == ExportProtocol.SFLOW5) == isSflow) {
        message
            .getInterfaceNames()
            .forEach(name -> find(topology, device, name).ifPresent(mismatches::add));
      }
    }
    return mismatches;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(device).writeInt(reported.ifindex()).writeString(reported.name());
    writer.writeList(links, (link, _) -> writer.writeVarLong(link));
  }

  public static NameMismatch readFrom(BinaryReader reader) {
    return new NameMismatch(
        reader.readVarInt(),
        new InterfaceName(reader.readInt(), reader.readString()),
        reader.readList(BinaryReader::readVarInt));
  }

  /** Et1/7 abbreviates Ethernet1/7, but eth0 is not Ethernet0: SONiC has both. */
  private static boolean isSameName(String first, String second) {
    int firstLength = countLeadingLetters(first);
    int secondLength = countLeadingLetters(second);
    int sharedLength = Math.min(firstLength, secondLength);
    return first.equalsIgnoreCase(second)
        || (sharedLength > 0
            && first.regionMatches(0, second, 0, sharedLength)
            && first.substring(firstLength).equals(second.substring(secondLength)));
  }

  private static int countLeadingLetters(String name) {
    int count = 0;
    while (count < name.length() && Character.isLetter(name.charAt(count))) {
      count++;
    }
    return count;
  }

  private static String maskNumbers(String name) {
    return NUMBER.matcher(name).replaceAll("0");
  }
}
