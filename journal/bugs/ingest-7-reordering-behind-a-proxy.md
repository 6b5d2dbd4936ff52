# ingest-7: NetFlow v9 behind a proxy loses its templates under reordering

**Found by** an independent model testing the clients and connectors, at a712c322.

**How it showed.** 15% of the records were not decoded, and 31 of 34 windows were incomplete. A similar run lost 1.3% with 10% of the datagrams reordered, and nothing with 2%.

**To reproduce.** Write a capture of 180 s in which eight switches each send 20 datagrams a second, and their template every 60 s. Give each datagram a random one of four source ports.
After the first second, deliver a fifth of the datagrams after their successor. Run `analyze`. With one port, or without the reordering, all windows are complete.

**Cause.** `Netflow9Stream.computeScore` subtracted 8 for each step back, and added 1 for each step forward. An established proxy was therefore taken for separate processes again,
and its other ports waited for templates of their own.

**Fix.** The stream remembers which of its latest numbers were skipped. A datagram with such a number is late, whereas a second process repeats numbers, so it costs nothing.

**Tests.** `ExporterVariantsTest.decodesFrequentlyReorderedDataBehindAProxyWithFourPorts` decoded 886 of 1,000 records, and now decodes all.

**Cost.** 12 bytes for each NetFlow v9 stream.
