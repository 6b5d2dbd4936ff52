package io.waveline.detector.shard;

import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.tracing.Tracer;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The tracers of finished workers. Behind opaque hashes and multihomed hosts, a new tracer of the
 * full fabric needs a CPU-second to find the possible paths. Thread-safe.
 */
final class TracerPool {
  /** Bounds the bundles of former routes, which a tracer never forgets. */
  private static final int MAX_USE_COUNT = 24;

  /** A tracer that belongs to one worker, the {@code useCount}th to have it. */
  record Loan(Tracer tracer, int useCount) {}

  /** First in, first out, so that those which a surge has left expire. */
  private final Queue<Loan> idleLoans = new ConcurrentLinkedQueue<>();

  Loan borrowTracer(RoutingView view, BitSet distrustedSwitches) {
    for (Loan idle = idleLoans.poll(); idle != null; idle = idleLoans.poll()) {
      if (idle.tracer.matchesInputs(view, distrustedSwitches)) {
        idle.tracer.changeView(view);
        return new Loan(idle.tracer, idle.useCount + 1);
      }
    }
    return new Loan(new Tracer(view, distrustedSwitches), 1);
  }

  /** The caller must not use the tracer afterwards. */
  void returnTracer(Loan loan) {
    if (loan.tracer.getBundleCount() > 0 && loan.useCount < MAX_USE_COUNT) {
      idleLoans.add(loan);
    }
  }
}
