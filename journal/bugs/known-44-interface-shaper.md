# known-44: a shaper on one interface of a host raised an alarm

**Found by** a model testing dual-homed hosts. One interface limited each flow to 100 Mbit/s, and its healthy cable got an alarm.

**Cause.** A healthy second cable was taken to rule out every cause in the host, although each interface has its own queueing discipline.

**Fix.** Such a cable keeps the checks for a shaper that a single host link has. A ceiling gets an advisory.

**Test.** `RedundantCablesTest.raisesNoAlarmForAShaperOnOneInterfaceOfAHost`.

**Cost.** A reduced rate on one cable of a host needs the port's speed for an alarm.

**Still open.** A policer or a NIC that drops the packets of one interface has the records of a lossy cable. `RedundantCablesTest.raisesNoAlarmForAPolicerOnOneInterfaceOfAHost` is expected to fail.
