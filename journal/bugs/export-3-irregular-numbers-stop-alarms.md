# export-3: one lossless exporter with irregular numbers made all windows incomplete

Found by an independent model testing the fixes of coverage. The fixes of relay-8 and relay-9 caused it, and no release had it.

**Symptom.** One of eight switches numbered its bytes at one message a second, and coverage was 0.75. Ten numbers for each record gave 0.10, NetFlow v9 numbers that
miscount records 0.066, and NetFlow v9 numbers that advance by 10 gave 0.47.

**Cause.** Large gaps of an irregular stream had begun to count as heavy loss, and any overlap rejected a learned rule.

**Fix.** Loss adds to a step whatever the size of the message before it is. `StepModel` learns whether the steps lie on a line with another slope, and such steps
are no loss. An overlap rejects a rule only if it exceeds a quarter of the message.

**Undecidable.** Two exporters send the same bytes at the same times:

| Exporter | Datagrams that arrive | True coverage |
| --- | --- | --- |
| NetFlow v9 whose numbers advance by 10 | 0, 10, 20 and so on | 1.0 |
| Standard NetFlow v9 behind a balancer that passes every tenth datagram | 0, 10, 20 and so on | 0.1 |

Likewise, a slow exporter that numbers its bytes and always sends the same number of records equals one that loses all but one message of each equal flush. An alarm
from a tenth of the records would break P3, so both count as loss. The manual's limits say what the operator sees and can do.

**Test.** `TrueCoverageTest.statusIsRightWithAVariantOfTheExporters`. `netflow9WithStepsOfTenEqualsNetflow9ThatLosesNineOfTenDatagrams` compares the bytes of the pair.

**Cost.** At least five bytes for each stream in the checkpoint. The line needs five messages of different sizes, and until then the steps count as loss.

**Other evidence.** None of it tells the pair apart in general, so the steps still count as loss.

| Evidence | Why it does not decide |
| --- | --- |
| The step is always 10 | So it is behind a round-robin balancer, and behind the alternating loss of relay-8 with a step of 2 |
| Templates arrive at a steady interval | The exporter's own interval is unknown |
| Other switches report as many flows of its hosts as it does | The rack's internal traffic is unknown, a spine has no hosts, and a fabric of such switches is thinned at both ends |
| Port counters match the records' octets | NetFlow v9 has none. With polled counters, it would need a verified sampling interval, which is itself doubted when the two differ |
| Options records count the exported datagrams | They are optional, and nothing shows that such an exporter counts them otherwise than its header |
