package io.waveline.cli;

import picocli.CommandLine.Command;

@Command(
    name = "connect",
    description = "Feeds a cluster from the systems that already describe your network.",
    subcommands = {
      ConnectInventoryCommand.class,
      ConnectRoutesCommand.class,
      ConnectCountersCommand.class,
      ConnectKafkaCommand.class
    })
final class ConnectCommand {}
