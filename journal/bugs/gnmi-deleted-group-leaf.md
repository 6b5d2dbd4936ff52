# gNMI: an entry that lost only its group was withdrawn

**Found by** an independent model that reproduced public reports. After the deletion of `state/next-hop-group` alone,
flows were traced along the default route.

**Cause.** Some switches delete an entry leaf by leaf, so an entry without kept leaves counted as deleted. The leaf
`state/prefix` was not kept.

**Fix.** It is kept, without its value, so the route is unknown until that leaf or the entry is deleted.

**Cost.** One more map entry for each route. Not measured.

**Test.** `GnmiSourceTest.entryThatLosesOnlyItsGroupIsUnknownUntilItsPrefixIsDeleted`.
