package io.waveline.storage.blob;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Immutable data named by {@link ContentHash#of} its content, kept on every node, whole or as a
 * fragment. Used only on the event loop. Exactly one callback of each call runs, never inside the
 * call; {@code onFailure} gets the reason.
 */
public interface BlobStore {
  /**
   * The limit of one blob, and of all blobs of one {@link #replicate} call together. It is several
   * times the checkpoint of the largest topology, and fits one peer message.
   */
  int MAX_BYTES = 1_000 << 20;

  /**
   * Sends {@code blobs} to all nodes, and succeeds once a majority has synced all of them. The
   * command that refers to them must be proposed with the returned lease: once that has expired,
   * blobs that are not retained are deleted.
   */
  void replicate(List<byte[]> blobs, Consumer<Lease> onSuccess, Consumer<String> onFailure);

  /**
   * Like {@link #replicate}, for a large blob that is rarely read. If most nodes are up, each gets
   * only a fragment, such that any majority can decode the blob.
   */
  void disperse(byte[] blob, Consumer<Lease> onSuccess, Consumer<String> onFailure);

  /** Returns a verified blob from the local disk or from a peer. It must not be modified. */
  void fetch(ContentHash hash, Consumer<byte[]> onSuccess, Consumer<String> onFailure);

  /**
   * Sets the source of the blobs that the applied state refers to, the most urgent first. It is
   * polled every few seconds: missing ones are fetched, and all others are deleted.
   */
  void setRetainedBlobs(Supplier<? extends Collection<ContentHash>> retainedBlobs);

  /**
   * Selects the retained blobs that no node got from the restored backup. Their absence is no
   * damage to a disk.
   */
  void setOmittedBlobs(Predicate<ContentHash> isOmitted);

  /**
   * Returns whether this process has, at some time, held every retained blob that the cluster has.
   */
  boolean isCaughtUp();

  /** Returns whether this node held every retained blob at the last poll. */
  boolean isComplete();

  /** Returns whether repair has found no intact copy of a retained blob, here or on a majority. */
  boolean isLost(ContentHash hash);

  long getStoredBytes();
}
