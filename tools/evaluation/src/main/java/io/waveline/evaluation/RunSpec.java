package io.waveline.evaluation;

import io.waveline.common.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One run to be made: a case and the simulator's seed. */
public record RunSpec(Case source, long seed) {
  private static final Pattern SINGLE_RUN = Pattern.compile("(.+):(\\d{1,18})");

  /**
   * Returns each selected case with each seed index; a selector {@code CASE:SEED} is that run only.
   */
  public static List<RunSpec> resolve(List<String> selectors, long firstSeedIndex, int seedCount)
      throws IOException {
    if (seedCount < 1) {
      throw new InvalidInputException("the number of seeds must be at least 1");
    }
    List<RunSpec> specs = new ArrayList<>();
    for (String selector : selectors) {
      Matcher single = SINGLE_RUN.matcher(selector);
      if (single.matches()) {
        long seed = Long.parseLong(single.group(2));
        Case.resolve(single.group(1)).forEach(source -> specs.add(new RunSpec(source, seed)));
        continue;
      }
      for (Case source : Case.resolve(selector)) {
        for (int index = 0; index < seedCount; index++) {
          specs.add(new RunSpec(source, source.getSeed(firstSeedIndex + index)));
        }
      }
    }
    specs.sort(Comparator.comparingLong(RunSpec::seed));
    return specs;
  }

  /** Returns what {@link RunResult#getId} will be. */
  public String getId() {
    return source.name() + ":" + seed;
  }

  /** Returns the errors in {@code result}, this run's result, that its scenario forbids. */
  public List<ErrorKind> findForbiddenErrors(RunResult result) {
    return source.readForbiddenErrors().stream().filter(kind -> kind.occursIn(result)).toList();
  }

  /** Returns the runs of the selected cases in which {@code results} has one of {@code kinds}. */
  public static List<RunSpec> selectFailed(
      List<String> selectors, List<RunResult> results, List<ErrorKind> kinds) throws IOException {
    List<RunSpec> specs = new ArrayList<>();
    for (String selector : selectors) {
      for (Case source : Case.resolve(selector)) {
        results.stream()
            .filter(run -> run.name().equals(source.name()))
            .filter(run -> kinds.stream().anyMatch(kind -> kind.occursIn(run)))
            .forEach(run -> specs.add(new RunSpec(source, run.seed())));
      }
    }
    return specs;
  }
}
