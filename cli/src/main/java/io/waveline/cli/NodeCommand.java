package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.server.node.NodeServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** What a node confirmed is synced, so on a signal only its embedded relay has work left. */
@Command(name = "node", description = "Runs one analyzer.")
final class NodeCommand implements Callable<Integer> {
  @Mixin private NodeOptions node;

  @Override
  public Integer call() throws IOException {
    NonBlockingOutput.wrapStandardError();
    try (NodeServer server = NodeServer.start(node.loadSettings())) {
      RelayCommand.closeOnShutdown(server::stopRelay);
      throw new InvalidInputException(server.awaitRefusal());
    }
  }
}
