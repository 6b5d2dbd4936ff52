package io.waveline.cluster.state;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of the request bodies that are being read at once. Small bodies are exempt, so
 * that large or stalled uploads never block them.
 */
public final class UploadBudget {
  private static final long EXEMPT_BYTES = 256 << 10;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public UploadBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public Reservation openReservation() {
    return new Reservation();
  }

  /** Refuses a request for which the budget has no room. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isTemporary;

    private ExceededException(String message, boolean isTemporary) {
      super(message);
      this.isTemporary = isTemporary;
    }

    /** Returns whether the request may fit once the others have ended. */
    public boolean isTemporary() {
      return isTemporary;
    }
  }

  /** One request's part of the budget. */
  public final class Reservation implements AutoCloseable {
    private long reservedBytes;

    public void addBytes(long byteCount) {
      reservedBytes += byteCount;
      if (usedBytes.addAndGet(byteCount) > maxBytes && reservedBytes > EXEMPT_BYTES) {
        throw reservedBytes > maxBytes
            ? new ExceededException(
                "the request needs more than the "
                    + maxBytes
                    + " bytes of memory that this node's heap allows; raise -Xmx on all analyzers",
                /* isTemporary= */ false)
            : new ExceededException(
                "this node is reading uploads of more than " + maxBytes + " bytes in total",
                /* isTemporary= */ true);
      }
    }

    @Override
    public void close() {
      usedBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
