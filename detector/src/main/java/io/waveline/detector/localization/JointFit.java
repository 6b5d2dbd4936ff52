package io.waveline.detector.localization;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.scoring.FastLog;
import java.util.Arrays;
import java.util.List;

/**
 * Fits a link's four channels together, so that a flow whose data and ACKs may both cross the link
 * counts once. The separate fit lets an uncertain channel, which contains every slow flow, stand
 * for the link, and so ignores a certain channel, which alone tells the link from its opaque
 * siblings.
 */
final class JointFit {
  private static final int ITERATION_COUNT = 12;

  private JointFit() {}

  /** Returns the gain in nats, given the backgrounds of the {@code separate} fit. */
  static double computeGain(RateFit separate) {
    WindowEvidence evidence = separate.evidence;
    List<Member> members = evidence.members;
    double[] rates = separate.rates.clone();
    double[] counts = new double[rates.length];
    // Expectation maximization, from the separate rates.
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      Arrays.fill(counts, 0);
      for (int first = 0, end; first < members.size(); first = end) {
        end = findEnd(members, first);
        double rate = separate.backgrounds[first] + sumRates(members, first, end, rates);
        for (int index = first; index < end; index++) {
          Member member = members.get(index);
          counts[member.getCell()] += evidence.getScale(member) * member.getWeight() / rate;
        }
      }
      for (int cell = 0; cell < rates.length; cell++) {
        rates[cell] *= counts[cell] / Math.max(1e-3, evidence.getTestedCount(cell));
      }
    }
    double[] gains = new double[BAND_COUNT];
    for (int first = 0, end; first < members.size(); first = end) {
      end = findEnd(members, first);
      Member member = members.get(first);
      gains[member.getCell() % BAND_COUNT] +=
          evidence.getScale(member)
              * FastLog.log(1 + sumRates(members, first, end, rates) / separate.backgrounds[first]);
    }
    double gain = 0;
    for (int cell = 0; cell < rates.length; cell++) {
      gains[cell % BAND_COUNT] -= rates[cell] * evidence.getTestedCount(cell);
    }
    for (int band = 0; band < BAND_COUNT; band++) {
      gain += Math.max(0, gains[band]) / evidence.getDispersion(band);
    }
    return gain;
  }

  /** The members of one flow are adjacent. */
  private static int findEnd(List<Member> members, int first) {
    int end = first + 1;
    while (end < members.size() && members.get(end).flow == members.get(first).flow) {
      end++;
    }
    return end;
  }

  private static double sumRates(List<Member> members, int first, int end, double[] rates) {
    double sum = 0;
    for (int index = first; index < end; index++) {
      sum += rates[members.get(index).getCell()] * members.get(index).getWeight();
    }
    return sum;
  }
}
