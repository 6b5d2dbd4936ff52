# Two commands resolved a link wrongly

Found by an independent model testing the operator's tools.

- `advisories --link L3` exited with 2 once L3 had left the inventory, because only the inventory and the alarm feed were consulted.
  The advisory feed now is too, which costs a second scan of it for such a link.
- `explain` of an unknown name printed the only link that contained it, so an operator could read another link's state. It now exits
  with 2 and lists the similar links.

Tests: `OnCallCommandsTest.listsTheAdvisoriesOfALinkThatHasLeftTheInventory` and `inspectsAndSupersedesAnAlarm`.
