# W56: a drained link got an alarm in every window

**Found** by an independent model testing verdicts. One drain gave 11 further alarms from port errors, and 3 or 4 from deficits.

**Cause.** Raising an alarm did not test the condition that closes it as `drained`.

**Fix.** Both use `OpenAlarm.isWithdrawn`. Closing an alarm also discards the link's counter samples, so that they raise no other after a quick return.

**Cost.** A link without routes gets no alarm for port errors until it returns.

**Test.** `PortAlarmsTest.raisesNoAlarmForADrainedLinkUntilItReturns`.
