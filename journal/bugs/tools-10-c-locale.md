# tools-10: without a locale, `supersede --reason` stored a corrupted comment

**Found by** an independent model testing the operator's tools.

**Cause.** The JVM decodes arguments and encodes output by the locale. Under cron and systemd that is ASCII.

**Fix.** The launcher selects `C.UTF-8` in place of the C locale.

**Test.** `LauncherTest.keepsNonAsciiArgumentsWithoutALocale`.
