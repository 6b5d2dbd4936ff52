# paths-miss-renamed-link: Paths missed a fault whose link was renamed before its alarm

**Found by** an independent model reading the code.

**How it showed.** In a test, two cables exchanged their ids between an onset and its alarm. The report blamed the wrong cable.

**Cause.** Events were matched with the links of the selected time by id.

**Fix.** `EventLinks` follows each cable from the inventory of the event to that of the selected time.

**Cost.** The report compares two inventories if one changed within 30 minutes and has events.

**Test.** `PathsApiTest.followsACableThatGetsAnotherIdBetweenTheOnsetAndTheAlarm`.
