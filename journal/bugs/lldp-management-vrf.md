# LLDP: cables of management ports could be imported

**Found by** an independent model reading the code. With network namespaces as VRFs, FRR 8.4.4's `show interface json`
did list the ports of the VRF `mgmt`.

**Cause.** The import assumed that FRR lists only the default VRF.

**Fix.** A neighbor on a port in a VRF named `mgmt` or `management` is omitted with a warning. Other VRFs carry tenants'
traffic, and their cables stay. A related suspicion, that FPM's first table includes multicast routes, did not hold: FRR
8.4.4 sent none of three `ip mroute` entries, neither on connecting nor later.

**Cost.** A management VRF with another name needs a `drop` rule.

**Test.** `LldpSourceTest.leavesOutAPortInTheManagementVrfButNotInAnother`.
