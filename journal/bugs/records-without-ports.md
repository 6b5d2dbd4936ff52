# Records without ports were traced unless they were first in their message

**Found by** an independent model testing inputs. With a second template that lacked ports, a fault got no alarm and `doctor` found no problem.

**Cause.** `RecordNormalizer` took a message's first record as representative, but a message can have several templates.

**Fix.** Every record is checked, at the cost of a few comparisons each.

**Test.** `ExporterBehaviorTest.namesTheSwitchWhoseRecordsLackPortsOnlyAfterTheFirstOfAMessage`.
