package io.waveline.detector.hashing;

import io.waveline.fabric.Topology;
import io.waveline.fabric.hashfitting.HashFitter;
import io.waveline.fabric.hashfitting.Label;
import io.waveline.fabric.hashfitting.MemberTables;
import io.waveline.fabric.hashfitting.TrainingSet;
import io.waveline.fabric.hashfitting.WorkMeter;
import io.waveline.fabric.hashing.GroupKeys;
import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.HashFunction;
import io.waveline.fabric.hashing.LinearHash;
import io.waveline.fabric.hashing.SlotSelector;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One window's fits. Each group first tries what its own switch and the others have shown. */
final class FitRound {
  /** No fit begins after this much work in a window; see {@link WorkMeter}. */
  private static final long MAX_WINDOW_UNITS = 400_000_000;

  /** Searches stop at this much, which leaves the rest to groups whose function is known. */
  private static final long MAX_WINDOW_SEARCH_UNITS = 250_000_000;

  /** A group's first search of the catalog may take this much, and later ones twice the last. */
  private static final long FIRST_CATALOG_UNITS = 60_000_000;

  private static final long MAX_CATALOG_UNITS = 480_000_000;

  /** Bounds the size of a query and the workers' tables, which take 40 KiB for a function. */
  private static final int MAX_FUNCTION_COUNT = 256;

  /** Bounds the sum of the member tables' lengths. */
  private static final int MAX_SLOT_COUNT = 1 << 22;

  /** A group tries this many of the most common functions. */
  private static final int SHARED_FUNCTION_COUNT = 24;

  private final NavigableMap<Long, GroupState> groups;
  private final Topology topology;
  private final LabelSample sample;
  private final WorkMeter work = new WorkMeter();
  private final Map<HashFunction, Integer> useCounts = new LinkedHashMap<>();
  private final List<HashFunction> sharedFunctions;
  private final Set<HashFunction> bucketFunctions = new HashSet<>();
  private long slotCount;
  private long searchUnits;

  /** The groups whose table has absorbed none of a full set of misses. */
  private final LongSet stalledGroups = new LongOpenHashSet();

  /** The work that failed searches may still take. */
  private long creditUnits;

  FitRound(
      NavigableMap<Long, GroupState> groups,
      Topology topology,
      LabelSample sample,
      long creditUnits) {
    this.groups = groups;
    this.topology = topology;
    this.sample = sample;
    this.creditUnits = creditUnits;
    listModels(groups.values()).forEach(this::countModel);
    sharedFunctions =
        useCounts.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(SHARED_FUNCTION_COUNT)
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Adds the sample to the groups, fits them, and returns the remaining credit. */
  long fitGroups() {
    for (GroupState group :
        groups.values().stream()
            .filter(GroupState::needsLabels)
            .sorted(LabelPlanner.PRIORITY_ORDER)
            .toList()) {
      boolean hasNewLabels = addLabels(group);
      GroupLabels misses = group.misses;
      if (misses != null
          && (hasNewLabels || misses.isFull())
          && misses.labels().size() >= LabelPlanner.MIN_FIT_LABEL_COUNT
          && group.isFitDue()
          && work.getUnitCount() < MAX_WINDOW_UNITS) {
        fitGroup(group, misses);
      }
    }
    return creditUnits;
  }

  private boolean addLabels(GroupState group) {
    Optional<GroupLabels> received =
        Stream.of(Outcome.CONTRADICTED, Outcome.UNPREDICTED)
            .flatMap(outcome -> sample.findLabels(group.groupKey, outcome).stream())
            .reduce(GroupLabels::mergeLabels);
    if (received.isEmpty()) {
      return false;
    }
    GroupLabels misses = received.get();
    if (group.misses != null && Arrays.equals(group.misses.weights(), misses.weights())) {
      misses.labels().addAll(group.misses.labels());
      misses.removeRepetitions();
    }
    GroupModel model = group.model;
    if (model != null
        && Arrays.stream(model.ranks()).allMatch(rank -> rank < misses.weights().length)) {
      // The workers may have had an earlier table.
      misses
          .labels()
          .removeIf(
              label ->
                  model.predictRank(label.input()) == label.rank()
                      || !model.selector().canHash(label.input()));
      group.model = MemberTables.updateTable(model, misses.labels(), misses.weights());
      if (misses.isFull() && Arrays.equals(model.ranks(), group.model.ranks())) {
        stalledGroups.add(group.groupKey);
      }
    }
    misses.truncateLabels();
    group.misses = misses.labels().isEmpty() ? null : misses;
    return true;
  }

  private void fitGroup(GroupState group, GroupLabels misses) {
    GroupModel model = group.model;
    List<Label> labels =
        model == null ? misses.labels() : listRefitLabels(group.groupKey, model, misses);
    if (labels.isEmpty()) {
      return;
    }
    HashFitter fitter = new HashFitter(new TrainingSet(labels, misses.weights()), work);
    int device = group.getDevice();
    List<SlotSelector> selectors =
        listModels(
                groups
                    .subMap(
                        GroupKeys.replaceDevice(0, device), GroupKeys.replaceDevice(0, device + 1))
                    .values())
            .map(GroupModel::selector)
            .distinct()
            .toList();
    List<LinearHash> functions =
        Stream.concat(selectors.stream().map(SlotSelector::function), sharedFunctions.stream())
            .distinct()
            .filter(LinearHash.class::isInstance)
            .map(LinearHash.class::cast)
            .toList();
    Optional<GroupModel> fitted =
        fitter
            .fitKnownHashes(selectors, functions)
            .or(() -> fitter.fitUsedMembers(selectors, functions))
            .or(
                () ->
                    fitter.fitBuckets(
                        functions.stream().filter(bucketFunctions::contains).toList()));
    if (fitted.isEmpty()) {
      if (labels.size() < misses.getCapacity()
          || (creditUnits > 0 && searchUnits >= MAX_WINDOW_SEARCH_UNITS)) {
        return;
      }
      fitted = creditUnits > 0 ? searchHashes(fitter, selectors, group.failureCount) : fitted;
    }
    fitted
        .filter(this::hasCapacityFor)
        .ifPresentOrElse(accepted -> acceptModel(group, accepted), group::recordFailure);
  }

  /**
   * Returns the misses that the table cannot absorb, among so few confirmed labels that only a
   * model that explains both passes. Wrong labels alone therefore never replace a model.
   */
  private List<Label> listRefitLabels(long groupKey, GroupModel model, GroupLabels misses) {
    List<Label> confirmed =
        sample
            .findLabels(groupKey, Outcome.CONFIRMED)
            .filter(found -> Arrays.equals(found.weights(), misses.weights()))
            .map(GroupLabels::labels)
            .orElse(List.of());
    boolean isFillingBuckets = model.hasBucketTable() && !stalledGroups.contains(groupKey);
    List<Label> unexplained =
        misses.labels().stream()
            .filter(
                label ->
                    !isFillingBuckets || model.predictRank(label.input()) != GroupModel.UNKNOWN)
            .limit(2L * confirmed.size())
            .toList();
    if (unexplained.size() < LabelPlanner.MIN_FIT_LABEL_COUNT) {
      return List.of();
    }
    GroupLabels mixed = new GroupLabels(misses.weights(), new ArrayList<>(unexplained));
    confirmed.stream()
        .limit((long) LabelPlanner.CONFIRMED_LABELS_PER_MISS * unexplained.size())
        .forEach(mixed::addLabel);
    mixed.truncateLabels();
    return mixed.labels();
  }

  private Optional<GroupModel> searchHashes(
      HashFitter fitter, List<SlotSelector> siblings, int failureCount) {
    int[] statedSeeds =
        IntStream.range(0, topology.getSwitchCount())
            .map(device -> topology.getDevice(device).ecmpSeed())
            .filter(seed -> seed != 0)
            .toArray();
    long startUnits = work.getUnitCount();
    Optional<GroupModel> fitted =
        siblings.stream()
            .findFirst()
            .flatMap(fitter::searchSeeds)
            .or(
                () ->
                    fitter.searchHashes(
                        Math.min(MAX_CATALOG_UNITS, FIRST_CATALOG_UNITS << failureCount),
                        statedSeeds));
    searchUnits += work.getUnitCount() - startUnits;
    creditUnits -= fitted.isEmpty() ? work.getUnitCount() - startUnits : 0;
    return fitted;
  }

  private boolean hasCapacityFor(GroupModel model) {
    return slotCount + model.ranks().length <= MAX_SLOT_COUNT
        && (useCounts.size() < MAX_FUNCTION_COUNT
            || useCounts.containsKey(model.selector().function()));
  }

  private void acceptModel(GroupState group, GroupModel model) {
    group.setModel(model);
    if (!useCounts.containsKey(model.selector().function())) {
      sharedFunctions.add(model.selector().function());
    }
    countModel(model);
  }

  private void countModel(GroupModel model) {
    useCounts.merge(model.selector().function(), 1, Integer::sum);
    slotCount += model.ranks().length;
    if (model.hasBucketTable()) {
      bucketFunctions.add(model.selector().function());
    }
  }

  private static Stream<GroupModel> listModels(Collection<GroupState> states) {
    return states.stream().map(group -> group.model).filter(Objects::nonNull);
  }
}
