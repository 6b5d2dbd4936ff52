package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * The results of the partitions' {@link LinkPass} objects.
 *
 * @param passReplies by partition and pass
 */
public record EvidenceReply(List<List<byte[]>> passReplies) {
  static void writeReply(BinaryWriter writer, List<byte[]> repliesByPass) {
    writer.writeList(repliesByPass, (reply, _) -> writer.writeBytes(reply));
  }

  public static EvidenceReply merge(List<LinkReply> replies) {
    return new EvidenceReply(
        replies.stream()
            .map(reply -> new BinaryReader(reply.body()).readList(BinaryReader::readBytes))
            .toList());
  }

  /** Returns the replies of the pass with the index {@code pass}, in partition order. */
  public List<byte[]> listReplies(int pass) {
    return passReplies.stream().map(replies -> replies.get(pass)).toList();
  }
}
