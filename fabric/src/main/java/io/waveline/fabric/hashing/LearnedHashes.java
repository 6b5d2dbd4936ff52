package io.waveline.fabric.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberPredictor;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.forwarding.PredictionBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The models of all groups, by {@link GroupKeys}. Immutable. */
public final class LearnedHashes implements MemberPredictor {
  public static final LearnedHashes EMPTY = new LearnedHashes(new Long2ObjectOpenHashMap<>());

  private final Long2ObjectOpenHashMap<GroupModel> models;
  private final long[] sortedKeys;
  private final BitSet devices = new BitSet();

  /** Absent until a batch is predicted. */
  private volatile @Nullable ModelTable table;

  /** Takes ownership of {@code models}. */
  public LearnedHashes(Long2ObjectOpenHashMap<GroupModel> models) {
    this.models = models;
    sortedKeys = models.keySet().toLongArray();
    Arrays.sort(sortedKeys);
    for (long groupKey : sortedKeys) {
      devices.set(GroupKeys.getDevice(groupKey));
    }
  }

  @Override
  public boolean hasModel(int device) {
    return devices.get(device);
  }

  @Override
  public int predictLink(int device, MemberSet members, HashInput input) {
    GroupModel model = findModel(GroupKeys.createKey(device, members, input));
    int rank = model == null ? GroupModel.UNKNOWN : model.predictRank(input);
    return rank == GroupModel.UNKNOWN || rank >= members.size()
        ? UNPREDICTED
        : members.getLink(rank);
  }

  @Override
  public void predictRanks(PredictionBatch batch) {
    ModelTable known = table;
    if (known == null) {
      known = new ModelTable(models);
      table = known;
    }
    known.predictRanks(batch);
  }

  public @Nullable GroupModel findModel(long groupKey) {
    return models.get(groupKey);
  }

  public void writeTo(BinaryWriter writer) {
    Map<HashFunction, Integer> functionIndexes = new LinkedHashMap<>();
    BinaryWriter groups = new BinaryWriter().writeVarLong(sortedKeys.length);
    long previousKey = 0;
    for (long groupKey : sortedKeys) {
      GroupModel model = models.get(groupKey);
      groups
          .writeVarLong(groupKey - previousKey)
          .writeVarLong(
              functionIndexes.computeIfAbsent(
                  model.selector().function(), _ -> functionIndexes.size()));
      model.writeTo(groups);
      previousKey = groupKey;
    }
    writer
        .writeList(functionIndexes.keySet(), HashFunction::writeTo)
        .writeRaw(groups.getBuffer(), 0, groups.size());
  }

  public static LearnedHashes readFrom(BinaryReader reader) {
    List<HashFunction> functions = reader.readList(HashFunction::readFrom);
    int groupCount = reader.readVarInt();
    Long2ObjectOpenHashMap<GroupModel> models = new Long2ObjectOpenHashMap<>(groupCount);
    long groupKey = 0;
    for (int index = 0; index < groupCount; index++) {
      groupKey += reader.readVarLong();
      models.put(groupKey, GroupModel.readFrom(reader, functions.get(reader.readVarInt())));
    }
    return new LearnedHashes(models);
  }
}
