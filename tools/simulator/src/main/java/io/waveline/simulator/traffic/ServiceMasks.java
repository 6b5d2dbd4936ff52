package io.waveline.simulator.traffic;

/** Sets of services as bits of a long. Service indexes are taken modulo 64. */
public final class ServiceMasks {
  public static final long ALL = -1;

  private ServiceMasks() {}

  public static long createMask(int service) {
    return 1L << service;
  }

  static boolean containsService(long mask, int service) {
    return (mask & createMask(service)) != 0;
  }
}
