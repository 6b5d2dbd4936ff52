package io.waveline.detector.candidate;

/** Creates candidates for the tests of other packages. */
public final class TestCandidates {
  private TestCandidates() {}

  /** Returns a candidate without evidence. */
  public static Candidate createCandidate(int link) {
    return new Candidate(link);
  }
}
