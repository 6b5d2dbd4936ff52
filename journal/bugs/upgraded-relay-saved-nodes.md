# An upgraded relay ignored its saved nodes

Found by an independent model testing the fix of W7.

**Symptom.** At its first start after the upgrade, a relay delivered nothing while the one node in `cluster` was down.

**Cause.** Earlier releases saved neither the configuration nor the history with the nodes, so nothing showed that they belong to the configured cluster.

**Fix.** The relay asks the saved nodes for their members' HTTP addresses, and uses their history if a configured URL resolves to one of them. Trusting them
outright would bring W7 back for a relay that is upgraded and reconfigured at once. Comparing hosts alone cannot tell apart two clusters on the same machines.

**Cost.** Two more frame types. A URL of a proxy matches no member, so it must answer once.

**Test.** `RelayTest.usesNodesSavedWithoutAHistoryIfAConfiguredAddressIsTheirMember`.
