package io.waveline.detector.deficit;

import io.waveline.window.verdict.Evidence;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The likelihood that one site loses packets, maximized over the onset and the loss model. */
final class SiteEvidence {
  /** Further deficits between the same two hosts may share a cause. */
  private static final int INDEPENDENT_DEFICITS_PER_HOST_PAIR = 3;

  /** A passage with a deficit. The sites that it crosses share the instance. */
  static final class Deficit {
    final PathSegment passage;
    final int age;
    final double[] ratios;
    boolean isExplained;

    Deficit(PathSegment passage, int age, double[] ratios) {
      this.passage = passage;
      this.age = age;
      this.ratios = ratios;
    }
  }

  private record Member(Deficit deficit, float probability) {}

  /** The operations of a fit, for each deficit and for each window. */
  static final int MEMBER_COST = 6;

  final int site;

  /** The log-likelihood ratio at the latest {@link #fitDeficits}. */
  double score;

  /** Whether the latest one or two windows favor a loss. */
  boolean isOngoing;

  private final double priorCost;
  private final List<SiteWindow> windows;
  private final List<Member> members = new ArrayList<>();
  private int onsetAge;
  private int bestModel;

  SiteEvidence(int site, double priorCost, List<SiteWindow> windows) {
    this.priorCost = priorCost;
    this.site = site;
    this.windows = windows;
  }

  /** Deficits must come in order of age. */
  void addDeficit(Deficit deficit, float probability) {
    members.add(new Member(deficit, probability));
  }

  /** Returns the operations of {@link #fitDeficits}. */
  long estimateFitCost() {
    return (long) MEMBER_COST * (members.size() + windows.size());
  }

  /** Returns the sites that any of this site's deficits cross. */
  IntSet findSharingSites() {
    IntSet sites = new IntOpenHashSet();
    for (Member member : members) {
      member.deficit.passage.crossings().forEach(crossing -> sites.add(crossing.site()));
    }
    return sites;
  }

  /** Computes the score from the deficits that no other site explains. */
  void fitDeficits() {
    double[] sums = new double[LossModel.MODELS.size()];
    Arrays.fill(sums, -priorCost);
    members.removeIf(member -> member.deficit.isExplained);
    score = 0;
    isOngoing = false;
    for (int age = 0, index = 0; age < windows.size(); age++) {
      for (; index < members.size() && members.get(index).deficit.age == age; index++) {
        Member member = members.get(index);

        for (int model = 0; model < sums.length; model++) {
          sums[model] +=
              SiteWindow.computeEvidence(member.deficit.ratios[model], member.probability);
        }
      }
      for (int model = 0; model < sums.length; model++) {
        sums[model] += windows.get(age).intactEvidence[model];
        isOngoing |= age <= 1 && sums[model] > 0;
        if (sums[model] > score) {
          score = sums[model];
          onsetAge = age;
          bestModel = model;
        }
      }
    }
  }

  /**
   * Returns the share of the deficits' evidence that does not repeat a pair of hosts. Those toward
   * the main receiver do not count, since the bursts of an incast can overflow one link of a group.
   */
  double computeIndependentShare() {
    Int2IntOpenHashMap countsByHostPair = new Int2IntOpenHashMap();
    int mainReceiver = findMainReceiver();
    double independentSum = 0;
    double sum = 0;
    for (Member member : members) {
      if (member.deficit.age <= onsetAge) {
        double evidence =
            Math.max(
                0,
                SiteWindow.computeEvidence(member.deficit.ratios[bestModel], member.probability));
        sum += evidence;
        if (member.deficit.passage.receiver() != mainReceiver
            && countsByHostPair.addTo(member.deficit.passage.hashHosts(), 1)
                < INDEPENDENT_DEFICITS_PER_HOST_PAIR) {
          independentSum += evidence;
        }
      }
    }
    return independentSum / sum;
  }

  private int findMainReceiver() {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    int mainReceiver = -1;
    for (Deficit deficit : listDeficits()) {
      if (counts.addTo(deficit.passage.receiver(), 1) >= counts.get(mainReceiver)) {
        mainReceiver = deficit.passage.receiver();
      }
    }
    return mainReceiver;
  }

  /** Returns the unexplained deficits since the onset, the latest window's first. */
  List<Deficit> listDeficits() {
    return members.stream()
        .map(Member::deficit)
        .filter(deficit -> deficit.age <= onsetAge)
        .toList();
  }

  /** Takes all of the site's deficits from the other sites. */
  void explainDeficits() {
    members.forEach(member -> member.deficit.isExplained = true);
  }

  double sumSinceOnset(ToDoubleFunction<SiteWindow> value) {
    return windows.subList(0, onsetAge + 1).stream().mapToDouble(value).reduce(0, Double::sum);
  }

  Evidence countPassages() {
    int deficitCount = listDeficits().size();
    return new Evidence(
        Math.max(deficitCount, Math.round(sumSinceOnset(window -> window.passageCount))),
        deficitCount,
        Math.rint(100 * sumSinceOnset(window -> window.expectedDeficitCount)) / 100);
  }
}
