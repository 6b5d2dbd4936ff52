package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;

/**
 * For each member, the highest committed index that it is known to have synced. A member whose log
 * ends before that index has lost acknowledged state. The facts hold whether or not the entry that
 * reported them commits.
 */
final class Witnesses {
  private long[] indexByMemberId = {};

  long getIndex(int memberId) {
    return memberId < indexByMemberId.length ? indexByMemberId[memberId] : 0;
  }

  void record(int memberId, long syncedIndex) {
    if (memberId >= indexByMemberId.length) {
      indexByMemberId = Arrays.copyOf(indexByMemberId, 2 * memberId + 1);
    }
    indexByMemberId[memberId] = Math.max(indexByMemberId[memberId], syncedIndex);
  }

  void recordAll(Batch batch) {
    batch.witnessedIds().stream().forEach(id -> record(id, batch.witnessedIndex()));
    for (Proposal proposal : batch.proposals()) {
      if (proposal.kind() == Proposal.BARRIER && proposal.payload().length > 0) {
        record(proposal.createPayloadReader().readVarInt(), 1);
      }
    }
  }

  void mergeFrom(BinaryReader reader) {
    int count = reader.readVarInt();
    for (int memberId = 0; memberId < count; memberId++) {
      record(memberId, reader.readVarLong());
    }
  }

  void writeTo(BinaryWriter writer) {
    int count = indexByMemberId.length;
    while (count > 0 && indexByMemberId[count - 1] == 0) {
      count--;
    }
    writer.writeVarLong(count);
    Arrays.stream(indexByMemberId, 0, count).forEach(writer::writeVarLong);
  }
}
