package io.waveline.storage.erasure;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The fragments of one content that have been received so far. */
public final class FragmentSet {
  private final ErasureCode code;
  private final NavigableMap<Integer, byte[]> fragmentByIndex = new TreeMap<>();

  public FragmentSet(ErasureCode code) {
    this.code = code;
  }

  public void addFragment(int index, byte[] fragment) {
    fragmentByIndex.put(index, fragment);
  }

  public Set<Integer> getIndexes() {
    return Collections.unmodifiableSet(fragmentByIndex.keySet());
  }

  /** Returns how many more fragments {@link #decodeContent} requires. */
  public int getMissingCount() {
    return Math.max(0, code.dataCount() - fragmentByIndex.size());
  }

  /** Decodes from the lowest indexes. The caller checks the result against its hash. */
  public byte[] decodeContent() {
    NavigableMap<Integer, byte[]> selected = new TreeMap<>(fragmentByIndex);
    while (selected.size() > code.dataCount()) {
      selected.pollLastEntry();
    }
    return code.decodeFragments(selected);
  }
}
