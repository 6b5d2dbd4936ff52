# ingest-7: NetFlow v9 behind a proxy loses its templates under reordering

**Found by** an independent model testing the clients and connectors, at a712c322.

**How it showed.** 15% of the records were not decoded, and 31 of 34 windows were incomplete. A similar run lost 1.3% with 10% of the datagrams reordered, and nothing with 2%.

**To reproduce.** Write a capture of 180 s in which eight switches each send 20 datagrams a second, and their template every 60 s. Give each datagram a random one of four source ports.
After the first second, deliver a fifth of the datagrams after their successor. Run `analyze`. With one port, or without the reordering, all windows are complete.

**Cause,** from reading. `Netflow9Stream.computeScore` subtracts 8 for each step back, and adds 1 for each step forward. An established proxy is therefore taken for separate processes again,
and its other ports wait for templates of their own.

**Still open.** No fix was tried.

**Tests.** `ExporterVariantsTest.decodesFrequentlyReorderedDataBehindAProxyWithFourPorts` is expected to fail, and decodes 886 of 1,000 records. `decodesFrequentlyReorderedDataFromOnePort` is its control.
