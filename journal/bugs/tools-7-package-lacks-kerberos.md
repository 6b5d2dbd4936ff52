# tools-7: the package could not use Kafka's default SASL mechanism

**Found by** an independent model testing the operator's tools.

**Cause.** The runtime of the package lacked the modules `jdk.security.auth` and `jdk.security.jgss`, which Kafka loads by reflection.

**Fix.** `bin/package` adds them. No broker with Kerberos was run.

**Test.** `LauncherTest.packageHasTheModulesOfKafkasKerberosLogin`.
