package io.waveline.connectors.inventory;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One end of a cable, as links.csv states it. {@code bundle} is the ifindex of its LAG, or empty.
 */
record Port(String device, String name, String ifindex, String bundle) {
  static final List<String> SIDES = List.of("a", "b");

  static Port ofSide(Row link, String side) {
    return new Port(
        link.get(side + "_device"),
        link.get(side + "_interface"),
        link.get(side + "_ifindex"),
        link.get(side + "_bundle"));
  }

  /** Returns a link whose id and sides do not depend on the order of the ports. */
  static Row createLink(Port first, Port second, BigDecimal speedGbps) {
    if (first.getLabel().compareTo(second.getLabel()) > 0) {
      return createLink(/* first= */ second, /* second= */ first, speedGbps);
    }
    Map<String, String> fields = new HashMap<>(first.toFields("a"));
    fields.putAll(second.toFields("b"));
    fields.put("id", first.getLabel() + "-" + second.getLabel());
    fields.put(
        "speed_gbps", speedGbps.signum() > 0 ? speedGbps.stripTrailingZeros().toPlainString() : "");
    return new Row(fields);
  }

  Map<String, String> toFields(String side) {
    return side.equals("a")
        ? Map.of("a_device", device, "a_interface", name, "a_ifindex", ifindex, "a_bundle", bundle)
        : Map.of("b_device", device, "b_interface", name, "b_ifindex", ifindex, "b_bundle", bundle);
  }

  String getLabel() {
    return device + ":" + (name.isEmpty() ? ifindex : name);
  }
}
