package io.waveline.fabric.hashing;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.forwarding.AddressColumns;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.PredictionBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ModelTableTest {
  private static final int FLOW_COUNT = 2000;

  private final Random random = new Random(1);

  @Test
  void predictsABatchLikeEachOfItsModels() {
    PredictionBatch batch = createBatch();
    List<HashFunction> functions = new ArrayList<>(List.of(new SeededHash(EcmpHash.MURMUR3)));
    for (KeyOrder order : KeyOrder.values()) {
      functions.add(
          new LinearHash("random", order, 16, 0, random.ints(KeyField.BIT_COUNT).toArray()));
    }
    Long2ObjectOpenHashMap<GroupModel> models = new Long2ObjectOpenHashMap<>();
    for (int index = 0; index < FLOW_COUNT / 2; index++) {
      models.put(
          GroupKeys.createKey(batch, index),
          createModel(functions.get(random.nextInt(functions.size()))));
    }

    new LearnedHashes(models).predictRanks(batch);

    for (int index = 0; index < FLOW_COUNT; index++) {
      GroupModel model = models.get(GroupKeys.createKey(batch, index));
      assertThat(batch.ranks[index])
          .isEqualTo(
              model == null ? GroupModel.UNKNOWN : model.predictRank(batch.createInput(index)));
    }
  }

  @Test
  void aSortedKeyHasItsLowerAddressFirst() {
    PredictionBatch batch = createBatch();
    for (int index = 0; index < FLOW_COUNT; index++) {
      HashInput input = batch.createInput(index);
      assertThat(KeyOrder.UNSORTED.sortFields(input)).isEqualTo(input);
      assertThat(KeyOrder.SORTED_ENDPOINTS.sortFields(input))
          .isEqualTo(input.swapFields(input.isSourceGreater(), input.isSourceGreater()));
      assertThat(KeyOrder.SORTED_FIELDS.sortFields(input))
          .isEqualTo(
              input.swapFields(
                  input.isSourceGreater(), input.getSourcePort() > input.getDestinationPort()));
    }
  }

  private PredictionBatch createBatch() {
    AddressColumns sources = new AddressColumns(FLOW_COUNT);
    AddressColumns destinations = new AddressColumns(FLOW_COUNT);
    PredictionBatch batch = new PredictionBatch(FLOW_COUNT);
    batch.setKeys(
        sources,
        destinations,
        random.ints(FLOW_COUNT).toArray(),
        Short.SIZE,
        random.ints(FLOW_COUNT, 6, 8).toArray());
    for (int flow = FLOW_COUNT - 1; flow >= 0; flow--) {
      for (AddressColumns ends : List.of(sources, destinations)) {
        IpAddress address =
            flow % 2 == 0
                ? IpAddress.ofIpv4(random.nextInt())
                : new IpAddress((long) random.nextInt(1, 4) << 62, random.nextLong());
        ends.setAddress(flow, address.high(), address.low());
      }
      batch.addSelection(random.nextInt(200), random.nextInt(2), flow, random.nextInt(5));
    }
    return batch;
  }

  private GroupModel createModel(HashFunction function) {
    SlotSelector selector =
        new SlotSelector(
            function,
            random.nextInt(),
            new BitWindow(random.nextBoolean(), random.nextInt(8), random.nextInt(3, 7)),
            List.of(Reduction.values()).get(random.nextInt(Reduction.values().length)));
    int memberCount = random.nextInt(2, 9);
    return new GroupModel(
        selector,
        memberCount,
        random.ints(selector.getSlotCount(memberCount), GroupModel.UNKNOWN, memberCount).toArray());
  }
}
