package io.waveline.consensus;

import java.util.Optional;
import java.util.function.Consumer;

/** A node's copies of data that the log refers to but does not contain. */
public interface CopyStore {
  /**
   * Fetches the copies that belong on this node under the present membership. Passes true to {@code
   * onFinished} if all that the cluster still has are synced here.
   */
  void fetchMissingCopies(Consumer<Boolean> onFinished);

  /**
   * Returns whether the last complete pass lacked copies that only absent members can supply. A new
   * disk then stays unready, and only silent members can be removed.
   */
  default boolean awaitsAbsentMembers() {
    return false;
  }

  /**
   * Reads every stored copy after this call, and then runs {@code onFinished}. A damaged copy is
   * first passed to {@link Membership#reportLostCopies}.
   */
  default void verifyCopies(Runnable onFinished) {
    onFinished.run();
  }

  /**
   * Describes the damage that {@link #verifyCopies} found and the following pass did not repair.
   */
  default Optional<String> findUnrepairedDamage() {
    return Optional.empty();
  }

  /** Returns how many members with complete stores it takes to read the data. */
  default int getMinSourceCount() {
    return 1;
  }
}
