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
    return (float) (1 / (1 + odds));
  }
}
