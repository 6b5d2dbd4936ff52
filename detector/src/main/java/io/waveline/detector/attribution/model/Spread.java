package io.waveline.detector.attribution.model;

/** How far a time varies around its median: the exponent of a log-logistic distribution. */
enum Spread {
  /** 80% lie within a factor of 1.07. */
  EXACT(5),
  /** Within a factor of 1.3. */
  NARROW(3),
  /** Within a factor of 1.7. */
  MEDIUM(2),
  /** Within a factor of 3. */
  WIDE(1);

  private final int squaringCount;

  Spread(int squaringCount) {
    this.squaringCount = squaringCount;
  }

  /** Returns the share of the median that nearly all times exceed. */
  float getLowShare() {
    return Math.min(0.9f, squaringCount / 4f);
  }

  float getLogVariance() {
    return (float) (Math.PI * Math.PI / 3) / (1 << (2 * squaringCount));
  }

  float getShareWithin(float timeMs, float medianMs) {
    if (timeMs <= 0) {
      return 0;
    }
    double odds = medianMs / timeMs;
    for (int step = 0; step < squaringCount; step++) {
      odds *= odds;
    }
    return toShare(odds);
  }

  /**
   * Computes {@link #getShareWithin} for each element, except that a median of 0 gives 1 at any
   * time. {@code shares} may be one of the other arrays.
   */
  void computeShares(float[] timesMs, float[] mediansMs, float[] shares) {
    for (int index = 0; index < shares.length; index++) {
      shares[index] = mediansMs[index] / Math.max(timesMs[index], Float.MIN_NORMAL);
    }
    switch (this) {
      case EXACT -> {
        for (int index = 0; index < shares.length; index++) {
          shares[index] = toShare(square(square(square(square(square(shares[index]))))));
        }
      }
      case NARROW -> {
        for (int index = 0; index < shares.length; index++) {
          shares[index] = toShare(square(square(square(shares[index]))));
        }
      }
      case MEDIUM -> {
        for (int index = 0; index < shares.length; index++) {
          shares[index] = toShare(square(square(shares[index])));
        }
      }
      case WIDE -> {
        for (int index = 0; index < shares.length; index++) {
          shares[index] = toShare(square(shares[index]));
        }
      }
    }
  }

  private static double square(double value) {
    return value * value;
  }

  private static float toShare(double odds) {
    return (float) (1 / (1 + odds));
  }
}
