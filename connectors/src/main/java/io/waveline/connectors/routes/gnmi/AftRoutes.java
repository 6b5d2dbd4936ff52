package io.waveline.connectors.routes.gnmi;

import io.waveline.common.IpAddress;
import io.waveline.connectors.routes.feed.ForwardingTable;
import io.waveline.connectors.routes.feed.ForwardingTable.Flag;
import io.waveline.fabric.Prefix;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The AFT entries of one address family. Each leaf goes straight to the table, so that nothing is
 * kept for each prefix.
 */
final class AftRoutes implements YangList {
  private static final String PREFIX_LEAF = "prefix";
  private static final List<String> GROUP_ID = List.of("state", "next-hop-group");
  private static final List<String> GROUP_INSTANCE =
      List.of("state", "next-hop-group-network-instance");

  private final List<String> listPath;
  private final boolean isIpv4;
  private final String networkInstance;
  private final ForwardingTable table;

  AftRoutes(List<String> listPath, boolean isIpv4, String networkInstance, ForwardingTable table) {
    this.listPath = listPath;
    this.isIpv4 = isIpv4;
    this.networkInstance = networkInstance;
    this.table = table;
  }

  @Override
  public void putLeaf(List<String> path, String value) {
    Prefix prefix = findPrefix(path);
    if (prefix == null) {
      return;
    }
    List<String> leaf = path.subList(listPath.size() + 1, path.size());
    if (leaf.equals(GROUP_ID)) {
      table.putRoute(prefix, Long.parseUnsignedLong(value));
    } else if (leaf.equals(GROUP_INSTANCE)) {
      table.setFlag(prefix, Flag.UNTRACEABLE, !value.isEmpty() && !value.equals(networkInstance));
    } else {
      table.setFlag(prefix, Flag.LISTED, true);
    }
  }

  /** Some switches delete an entry leaf by leaf. It exists while it has its prefix or a group. */
  @Override
  public void deleteSubtree(List<String> path) {
    if (KeyedList.startsWith(listPath, path)) {
      table.removeFamily(isIpv4);
      return;
    }
    Prefix prefix = findPrefix(path);
    if (prefix == null) {
      return;
    }
    List<String> subtree = path.subList(listPath.size() + 1, path.size());
    if (KeyedList.startsWith(GROUP_ID, subtree)) {
      table.removeRoute(prefix);
    }
    if (KeyedList.startsWith(GROUP_INSTANCE, subtree)) {
      table.setFlag(prefix, Flag.UNTRACEABLE, false);
    }
    if (KeyedList.startsWith(List.of("state", PREFIX_LEAF), subtree)
        || subtree.equals(List.of(PREFIX_LEAF))) {
      table.setFlag(prefix, Flag.LISTED, false);
    }
  }

  /** Returns null outside the list, and for IPv4-mapped addresses, which no packet has. */
  private @Nullable Prefix findPrefix(List<String> path) {
    if (path.size() <= listPath.size() || !KeyedList.startsWith(path, listPath)) {
      return null;
    }
    String text = path.get(listPath.size());
    boolean isMapped =
        text.contains(":")
            && text.contains("/")
            && IpAddress.parse(text.substring(0, text.indexOf('/'))).isIpv4();
    return isMapped ? null : Prefix.parse(text);
  }
}
