package io.waveline.connectors.routes.gnmi;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries of one YANG list, each with those of its leaves that affect forwarding. */
final class KeyedList<K> implements YangList {
  private final List<String> listPath;
  private final Function<String, K> parseKey;
  private final Predicate<List<String>> isRelevant;
  private final Map<K, Map<List<String>, String>> leavesByKey = new HashMap<>();
  private Set<K> changedKeys = new LinkedHashSet<>();

  /** Most entries of all switches have the same few leaves. */
  private static final Interner<List<String>> LEAF_PATHS = Interners.newWeakInterner();

  /** {@code isRelevant} gets the path of a leaf relative to its entry. */
  KeyedList(
      List<String> listPath, Function<String, K> parseKey, Predicate<List<String>> isRelevant) {
    this.listPath = listPath;
    this.parseKey = parseKey;
    this.isRelevant = isRelevant;
  }

  static boolean startsWith(List<String> path, List<String> prefix) {
    return path.size() >= prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }

  /** Any leaf shows that its entry exists. */
  @Override
  public void putLeaf(List<String> path, String value) {
    if (path.size() <= listPath.size() || !startsWith(path, listPath)) {
      return;
    }
    K key = parseKey.apply(path.get(listPath.size()));
    List<String> leaf = path.subList(listPath.size() + 1, path.size());
    if (isRelevant.test(leaf)) {
      editLeaves(key, leaves -> leaves.put(LEAF_PATHS.intern(List.copyOf(leaf)), value));
    } else if (leavesByKey.putIfAbsent(key, Map.of()) == null) {
      changedKeys.add(key);
    }
  }

  @Override
  public void deleteSubtree(List<String> path) {
    if (startsWith(listPath, path)) {
      markAllChanged();
      leavesByKey.clear();
    } else if (startsWith(path, listPath)) {
      K key = parseKey.apply(path.get(listPath.size()));
      List<String> subtree = path.subList(listPath.size() + 1, path.size());
      if (subtree.isEmpty()) {
        leavesByKey.remove(key);
        changedKeys.add(key);
      } else if (!leavesByKey.getOrDefault(key, Map.of()).isEmpty()) {
        // Some switches delete an entry leaf by leaf.
        editLeaves(key, leaves -> leaves.keySet().removeIf(leaf -> startsWith(leaf, subtree)));
        leavesByKey.remove(key, Map.of());
      }
    }
  }

  @Nullable String findLeaf(K key, List<String> leaf) {
    return leavesByKey.getOrDefault(key, Map.of()).get(leaf);
  }

  void markAllChanged() {
    changedKeys.addAll(leavesByKey.keySet());
  }

  /** Passes each changed entry to one of the consumers, and returns whether there was any. */
  boolean drainChanges(BiConsumer<K, Map<List<String>, String>> onPut, Consumer<K> onRemoved) {
    if (changedKeys.isEmpty()) {
      return false;
    }
    for (K key : changedKeys) {
      Map<List<String>, String> leaves = leavesByKey.get(key);
      if (leaves == null) {
        onRemoved.accept(key);
      } else {
        onPut.accept(key, leaves);
      }
    }
    changedKeys = new LinkedHashSet<>();
    return true;
  }

  /** An immutable map of one leaf takes a fifth of the memory of a hash map. */
  private void editLeaves(K key, Consumer<Map<List<String>, String>> edit) {
    Map<List<String>, String> leaves = new HashMap<>(leavesByKey.getOrDefault(key, Map.of()));
    edit.accept(leaves);
    leavesByKey.put(key, Map.copyOf(leaves));
    changedKeys.add(key);
  }
}
