package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import io.waveline.runtime.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * This node's fragments. Each is a blob in a directory of its own, and lives as long as its whole.
 */
final class LocalFragments {
  private static final String DIRECTORY = "fragments";

  private final LocalBlobs store;
  private final Map<ContentHash, Fragment.Header> entries = new TreeMap<>();

  /** Reads the files, which blocks. */
  LocalFragments(Environment environment) throws IOException {
    BlobFiles files = new BlobFiles(environment.disk(), DIRECTORY);
    store = new LocalBlobs(environment.loop(), files);
    for (ContentHash hash : files.listSizes().keySet()) {
      files.read(hash).ifPresent(encoded -> addEntry(hash, encoded));
    }
  }

  long getStoredBytes() {
    return store.getStoredBytes();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the blobs of which this node has a fragment that was dispersed over these voters. */
  Set<ContentHash> listBlobs(long votersHash) {
    return entries.entrySet().stream()
        .filter(
            entry -> entry.getValue().votersHash() == votersHash && store.hasFile(entry.getKey()))
        .map(entry -> entry.getValue().blobHash())
        .collect(Collectors.toSet());
  }

  void write(Map<ContentHash, byte[]> encodedFragments, Lease lease, Consumer<Boolean> onFinished) {
    encodedFragments.forEach(this::addEntry);
    store.write(encodedFragments, lease, onFinished);
  }

  /** Reads the encoded fragments of a blob: several if it was dispersed several times. */
  void read(ContentHash blobHash, Consumer<List<byte[]>> onFinished) {
    readNext(listFragments(Set.of(blobHash)).iterator(), new ArrayList<>(), onFinished);
  }

  void detectLostFiles(Consumer<Boolean> onResult) {
    store.detectLostFiles(onResult);
  }

  void detectDamagedFiles(Set<ContentHash> retainedBlobs, Consumer<Boolean> onResult) {
    store.detectDamagedFiles(listFragments(retainedBlobs), onResult);
  }

  void maintainFiles(Set<ContentHash> retainedBlobs, long logTimeMs, Lease longestLease) {
    store.collectGarbage(listFragments(retainedBlobs), logTimeMs, longestLease);
    entries.keySet().removeIf(hash -> !store.hasEntry(hash));
    store.scrubNextFile();
  }

  private SortedSet<ContentHash> listFragments(Set<ContentHash> blobHashes) {
    return entries.entrySet().stream()
        .filter(entry -> blobHashes.contains(entry.getValue().blobHash()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void readNext(
      Iterator<ContentHash> hashes, List<byte[]> contents, Consumer<List<byte[]>> onFinished) {
    if (!hashes.hasNext()) {
      onFinished.accept(contents);
      return;
    }
    store.read(
        hashes.next(),
        content -> {
          content.ifPresent(contents::add);
          readNext(hashes, contents, onFinished);
        });
  }

  private void addEntry(ContentHash hash, byte[] encoded) {
    entries.put(hash, Fragment.Header.readFrom(new BinaryReader(encoded)));
  }
}
