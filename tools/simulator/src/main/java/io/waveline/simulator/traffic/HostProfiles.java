package io.waveline.simulator.traffic;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec;

/**
 * What makes each host persistently unequal: the rate that its stack, its link and its rack's
 * uplinks leave to one flow, and the latency that they add.
 */
final class HostProfiles {
  /** Interleaved, so that a flow costs one cache line for each host. */
  private static final int STRIDE = 4;

  private static final double STACK_EFFICIENCY = 0.6;
  private static final double BURST_BYTES = 64_000;

  private final float[] values;

  HostProfiles(ClosNetwork network, TrafficSpec spec, LinkLoads loads, long seed) {
    values = new float[STRIDE * network.hostCount];
    SeededRandom random = new SeededRandom(seed, "host profiles");
    for (int host = 0; host < network.hostCount; host++) {
      double slowness = random.nextLogNormal(spec.hostSpeedSigma());
      double severity = 0.5 + 0.5 * random.nextDouble();
      if (random.nextDouble() < spec.slowHostFraction()) {
        slowness *= StrictMath.pow(spec.slowHostFactor(), severity);
      }
      Switch tor = network.getSwitch(network.getRack(host));
      double latencyUs = spec.hostLatencyUs() * slowness;
      for (int direction = 0; direction < 2; direction++) {
        double rate = STACK_EFFICIENCY * loads.getCapacity(2 * host) / slowness;
        for (int link : new int[] {2 * host + direction, tor.getUplink(0) + direction}) {
          double spare = loads.getSpareCapacity(link);
          rate = Math.min(rate, spare);
          // The mean wait in an M/M/1 queue of bursts.
          latencyUs += BURST_BYTES / spare * loads.getLoad(link) / loads.getCapacity(link);
        }
        values[STRIDE * host + direction] = (float) rate;
      }
      values[STRIDE * host + 2] = (float) latencyUs;
      values[STRIDE * host + 3] = (float) slowness;
    }
  }

  double getSendRate(int host) {
    return values[STRIDE * host];
  }

  double getReceiveRate(int host) {
    return values[STRIDE * host + 1];
  }

  double getLatencyUs(int host) {
    return values[STRIDE * host + 2];
  }

  /** Returns the factor on the time that the host's applications take. */
  double getSlowness(int host) {
    return values[STRIDE * host + 3];
  }
}
