package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Carries a command that exceeds the log's limit, compressed, in a series of entries. */
final class CommandFragments {
  private static final int FRAGMENT_BYTES = ControlLog.MAX_COMMAND_BYTES / 2;

  /** The start of one command. The first fragment of another replaces it. */
  private List<Command.Fragment> pending = new ArrayList<>();

  static List<Command.Fragment> splitCommand(byte[] encodedCommand) {
    byte[] compressed = Compression.compress(encodedCommand);
    ContentHash hash = ContentHash.of(compressed);
    List<Command.Fragment> fragments = new ArrayList<>();
    for (int offset = 0; offset < compressed.length; offset += FRAGMENT_BYTES) {
      int end = Math.min(compressed.length, offset + FRAGMENT_BYTES);
      fragments.add(
          new Command.Fragment(
              hash,
              fragments.size(),
              end == compressed.length,
              Arrays.copyOfRange(compressed, offset, end)));
    }
    return fragments;
  }

  /** Returns false if the fragment is out of order, or completes a command that is refused. */
  boolean addFragment(Command.Fragment fragment, Predicate<Command> applyCommand) {
    if (fragment.index() == 0) {
      pending.clear();
    } else if (fragment.index() != pending.size()
        || !fragment.commandHash().equals(pending.getFirst().commandHash())) {
      return false;
    }
    pending.add(fragment);
    if (!fragment.isLast()) {
      return true;
    }
    BinaryWriter compressed = new BinaryWriter();
    pending.forEach(part -> compressed.writeRaw(part.content()));
    pending.clear();
    return applyCommand.test(CommandCodec.decode(Compression.decompress(compressed.toByteArray())));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(pending, (fragment, _) -> writer.writeBytes(fragment.encode()));
  }

  void restoreFrom(BinaryReader reader) {
    pending = reader.readList(_ -> (Command.Fragment) CommandCodec.decode(reader.readBytes()));
  }
}
