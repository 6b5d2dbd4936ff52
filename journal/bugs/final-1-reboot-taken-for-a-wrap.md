# final-1: a reboot just below a power of two passed for a wrap

**Found by** an independent model testing the latest fixes.

**How it shows.** An exporter pauses for 30 s just below number 2^20, and resumes at 0 with an uptime of 20 s. Its new template exchanges the addresses, and is lost. All 1,200 later records are decoded wrongly.

**Cause.** The fix of recount-2 accepts a wrap at any power of two from 2^16 on, and that overrode the uptime.

**Fix.** In NetFlow v9, an uptime that began in the pause shows the reboot whatever the numbers. `StaleTemplateTest.netflow9RebootIsNoWrapAlthoughItsNumbersFitOne` failed before.

**Open.** IPFIX has no uptime in its header, so its bytes equal those of a short counter that wraps during a pause. Taking that for a reboot would bring back recount-2.
