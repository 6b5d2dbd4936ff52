# netflow-burst-restart: NetFlow v9 with bursts of loss and a restart gave complete windows

**Found by** a model that ran seeds 2,000 to 2,299 of `TrueCoverageTest` after the fixes of export-1 to export-3.

**Symptom.** Seeds 2,217 and 2,264 each have one window with a coverage of 0.955, where the truth is 0.927 and 0.891. Both use NetFlow v9, lose bursts of
datagrams, and restart a third of the exporters three to five windows earlier.

**Cause.** The two seeds differ, and neither needs NetFlow v9 or the restart; IPFIX and sFlow had complete windows at a true 0.88 too. In seed 2,264, two switches
deliver only 0.7 s of every 7 s. Their first window has a part of a second, which became their volume. Every later window has a long gap, so none corrected it, and their
silence was forecast at a third of its size.

**Fix.** Until a source has had a window that began without a gap, its volume is at least what the sequence gap of each outage shows.

Further seeds showed the opposite error, 0.942 at a true 0.972. A gap across two seconds was divided evenly, although one second was almost whole. That raised the volume
from which the outage before it and the last second were forecast. A gap now fills the seconds that lack records.

**Undecidable.** In seed 2,217, the lost NetFlow v9 datagrams have 4 records on average by chance, and the delivered ones 3. With one record in each, the same bytes arrive,
and the true coverage is over 0.97. `statusIsRightWhenTheLostNetflow9DatagramsAreLargerByChance` is expected to fail.

**Cost.** One bit for each source. The `exporter_activity` section has version 3.

**Test.** `TrueCoverageTest.statusIsRightWhenNetflow9LosesBurstsAfterARestart`, and the seeds 10,006, 10,230, 10,273 and 10,669 of the scenarios that once failed.
