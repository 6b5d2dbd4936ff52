package io.waveline.connectors.routes.gnmi;

import io.waveline.common.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Reduces a notification in any encoding to deletions and leaves. A path becomes a list of strings
 * without module names, in which the key of a list entry follows the list's name.
 */
final class NotificationReader {
  private static final Map<String, String> KEY_BY_LIST =
      Map.of(
          "network-instance", "name",
          "interface", "name",
          "ipv4-entry", "prefix",
          "ipv6-entry", "prefix",
          "next-hop-group", "id",
          "next-hop", "index",
          "condition", "id",
          "encap-header", "index");

  private NotificationReader() {}

  /** Throws {@link IllegalArgumentException} or a Jackson exception for invalid content. */
  static void applyNotification(Gnmi.Notification notification, AftTree tree) {
    List<String> prefix = appendPath(List.of(), notification.getPrefix());
    if (notification.getAtomic()) {
      tree.deleteSubtree(prefix);
    }
    for (Gnmi.Path deletion : notification.getDeleteList()) {
      tree.deleteSubtree(appendPath(prefix, deletion));
    }
    for (Gnmi.Update update : notification.getUpdateList()) {
      applyValue(appendPath(prefix, update.getPath()), update.getVal(), tree);
    }
    tree.flushChanges();
  }

  /** Returns whether an update is at, above or below {@code path}. */
  static boolean updatesPath(Gnmi.Notification notification, Gnmi.Path path) {
    for (Gnmi.Update update : notification.getUpdateList()) {
      List<Gnmi.PathElem> elements = new ArrayList<>(notification.getPrefix().getElemList());
      elements.addAll(update.getPath().getElemList());
      if (overlapsPath(elements, path)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether one of the two begins with the other. A missing key matches any. */
  static boolean overlapsPath(List<Gnmi.PathElem> elements, Gnmi.Path path) {
    for (int index = 0; index < Math.min(elements.size(), path.getElemCount()); index++) {
      Gnmi.PathElem left = elements.get(index);
      Gnmi.PathElem right = path.getElem(index);
      if (!stripModule(left.getName()).equals(stripModule(right.getName()))
          || (left.getKeyCount() > 0
              && right.getKeyCount() > 0
              && !left.getKeyMap().equals(right.getKeyMap()))) {
        return false;
      }
    }
    return true;
  }

  private static void applyValue(List<String> path, Gnmi.TypedValue value, AftTree tree) {
    switch (value.getValueCase()) {
      case STRING_VAL -> tree.putLeaf(path, value.getStringVal());
      case ASCII_VAL -> tree.putLeaf(path, value.getAsciiVal());
      case INT_VAL -> tree.putLeaf(path, Long.toString(value.getIntVal()));
      case UINT_VAL -> tree.putLeaf(path, Long.toUnsignedString(value.getUintVal()));
      case BOOL_VAL -> tree.putLeaf(path, Boolean.toString(value.getBoolVal()));
      case LEAFLIST_VAL ->
          value
              .getLeaflistVal()
              .getElementList()
              .forEach(element -> applyValue(path, element, tree));
      case JSON_VAL ->
          applyJson(path, Json.MAPPER.readTree(value.getJsonVal().toByteArray()), tree);
      case JSON_IETF_VAL ->
          applyJson(path, Json.MAPPER.readTree(value.getJsonIetfVal().toByteArray()), tree);
      case VALUE_NOT_SET -> tree.putLeaf(path, "a value of an unsupported type");
    }
  }

  private static void applyJson(List<String> path, JsonNode node, AftTree tree) {
    if (node.isObject()) {
      node.forEachEntry(
          (name, child) -> applyJson(appendElement(path, stripModule(name)), child, tree));
    } else if (node.isArray()) {
      String keyName = path.isEmpty() ? null : KEY_BY_LIST.get(path.getLast());
      for (JsonNode element : node) {
        applyJson(
            keyName == null ? path : appendElement(path, readKey(element, keyName)), element, tree);
      }
    } else if (!node.isNull() && !node.isMissingNode()) {
      tree.putLeaf(path, node.asString());
    }
  }

  private static String readKey(JsonNode entry, String keyName) {
    return Stream.of(entry, entry.path("state"))
        .flatMap(node -> node.properties().stream())
        .filter(property -> stripModule(property.getKey()).equals(keyName))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("a list entry lacks its key " + keyName))
        .getValue()
        .asString();
  }

  private static List<String> appendPath(List<String> prefix, Gnmi.Path path) {
    if (path.getElemCount() == 0 && path.getElementCount() > 0) {
      throw new IllegalArgumentException("a path has no elem field; expected gNMI 0.4 or later");
    }
    List<String> elements = new ArrayList<>(prefix);
    for (Gnmi.PathElem element : path.getElemList()) {
      elements.add(stripModule(element.getName()));
      for (String key : element.getKeyMap().values()) {
        // A wildcard stands for the whole list, as a missing key does.
        if (!key.equals("*")) {
          elements.add(key);
        }
      }
    }
    return elements;
  }

  private static List<String> appendElement(List<String> path, String element) {
    List<String> elements = new ArrayList<>(path);
    elements.add(element);
    return elements;
  }

  /** Plain JSON may write a list as an object, whose names are then keys such as IPv6 prefixes. */
  private static String stripModule(String name) {
    return name.startsWith("openconfig") ? name.substring(name.indexOf(':') + 1) : name;
  }
}
