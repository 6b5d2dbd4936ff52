# final-1: a reboot just below a power of two passed for a wrap

**Found by** an independent model testing the latest fixes.

**How it shows.** An exporter pauses for 30 s just below number 2^20, and resumes at 0 with an uptime of 20 s. Its new template exchanges the addresses, and is lost. All 1,200 later records are decoded wrongly.

**Cause.** The fix of recount-2 accepts a wrap at any power of two from 2^16 on, and that overrode the uptime.

**Fix.** In NetFlow v9, an uptime that began in the pause shows the reboot whatever the numbers. `StaleTemplateTest.netflow9RebootIsNoWrapAlthoughItsNumbersFitOne` failed before.

**Fix for IPFIX.** Its header has no uptime. A wrap must now lead from one message of the stream to the next: the step may exceed the records that fit into those messages by at most 16.
`CounterWraps` follows the stream, so a template that pauses during the wrap stays valid. `ipfixRebootJustBelowAPowerOfTwoIsNoWrap` failed before, and `wrapInThePauseOfOneTemplateIsNoRestart` checks the other side.

**Undecidable.** A reboot within one message of a power of two has the numbers of a wrap. If its changed template is lost too, that is [known-11](known-11-missed-template.md).

**Cost.** If datagrams are lost at a wrap and a template's data pauses there, it decodes nothing until its next refresh.

That cost no longer applies to the wrap at 2^32; see [windows-6](windows-6-loss-at-the-wrap.md).
