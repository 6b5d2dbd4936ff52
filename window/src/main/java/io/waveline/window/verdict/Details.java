package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The detector's explanations and diagnostics of one window.
 *
 * @param links the links with an open alarm, then those with the most evidence; truncated
 * @param alarmThreshold the score, in nats, that an alarm requires on this topology
 * @param maxUnexplainedScore the highest score of a link without an alarm that no competing cause
 *     explains; the tail of its fault-free distribution gives the false alarm rate
 * @param findings longer lists than the window line's; absent if none of those is full
 * @param slowHostLinks the links of all hosts that {@link Diagnostics#slowHostCount} counts; absent
 *     if the detector did not run, and in verdicts of analysis version 2
 * @param work what each stage has done and deferred; empty before analysis version 16
 */
public record Details(
    List<LinkExplanation> links,
    double alarmThreshold,
    double maxUnexplainedScore,
    Diagnostics diagnostics,
    @Nullable Findings findings,
    @Nullable LinkSet slowHostLinks,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<StageWork> work) {
  public static final Details NONE = new Details(List.of(), 0, 0, Diagnostics.NONE);

  public Details(
      List<LinkExplanation> links,
      double alarmThreshold,
      double maxUnexplainedScore,
      Diagnostics diagnostics,
      @Nullable Findings findings,
      @Nullable LinkSet slowHostLinks) {
    this(
        links,
        alarmThreshold,
        maxUnexplainedScore,
        diagnostics,
        findings,
        slowHostLinks,
        List.of());
  }

  public Details(
      List<LinkExplanation> links,
      double alarmThreshold,
      double maxUnexplainedScore,
      Diagnostics diagnostics) {
    this(links, alarmThreshold, maxUnexplainedScore, diagnostics, null, null);
  }

  public Details withFindings(Findings allFindings, BitSet allSlowHostLinks) {
    return new Details(
        links,
        alarmThreshold,
        maxUnexplainedScore,
        diagnostics,
        allFindings.hasFullList(Findings.MAX_LINE_COUNT)
            ? allFindings.truncateLists(Findings.MAX_DETAIL_COUNT)
            : null,
        LinkSet.encodeLinks(allSlowHostLinks),
        work);
  }

  public Details withLinks(List<LinkExplanation> newLinks) {
    return new Details(
        newLinks, alarmThreshold, maxUnexplainedScore, diagnostics, findings, slowHostLinks, work);
  }

  public Details withWork(List<StageWork> newWork) {
    return new Details(
        links, alarmThreshold, maxUnexplainedScore, diagnostics, findings, slowHostLinks, newWork);
  }
}
