package io.waveline.cluster.checkpoint;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.waveline.cluster.checkpoint.Checkpoints.CheckpointManifest;
import io.waveline.cluster.checkpoint.Checkpoints.Hash;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import java.util.List;

/** Operations on the generated messages of {@link Checkpoints}. */
public final class CheckpointMessages {
  private CheckpointMessages() {}

  public static Hash encodeHash(ContentHash hash) {
    return Hash.newBuilder().setHigh(hash.high()).setLow(hash.low()).build();
  }

  public static ContentHash decodeHash(Hash hash) {
    return new ContentHash(hash.getHigh(), hash.getLow());
  }

  public static List<ContentHash> listBlobHashes(CheckpointManifest manifest) {
    return manifest.getBlobsList().stream().map(blob -> decodeHash(blob.getHash())).toList();
  }

  public static <T> T parseMessage(Parser<T> parser, byte[] encoded) {
    try {
      return parser.parseFrom(encoded);
    } catch (InvalidProtocolBufferException failure) {
      throw new InvalidInputException("invalid checkpoint message: " + failure.getMessage());
    }
  }
}
