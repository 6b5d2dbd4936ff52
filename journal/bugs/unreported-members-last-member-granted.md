# unreported-members: the last working member of a bundle was granted

**Found by** a model reviewing the tests of the drain fixes.

**How it showed.** If neither records nor port counters show a bundle's members, a grant said "The bundle would keep 1 of its 2 links" although the other member was down. For a host's bundle, the drain disconnected the host.

**Cause.** `CableUse` took traffic on the bundle as proof that each member works.

**Fix.** That traffic proves only that some member works. `ReservedLinks` assesses the drain with all unreported siblings down, and with only the slowest one working. Both must be safe, and a grant reserves the whole bundle.

The new test then showed the same mistake in the bundles that take the traffic: on 3 of 38 fabrics, a grant filled a bundle with a dead member, in one case from 85% to 106%. Such a bundle must now stay within 100% with one member down. With that check, 100 further fabrics (seeds 1000 to 1099) had no harmful grant.

**Tests.** `DeadMemberDrainTest`, and in `DrainGrantPropertyTest`, `noGrantOfTheLastWorkingMemberCausesHarm` and `noGrantFillsAnotherBundleWithUnreportedDeadMembers`. Each seed of them failed before its fix.

**Cost.** The members of a host's bundle need records that name them, or port counters. On 25 healthy fabrics (seeds 1000 to 1024), 3 of 217 safe requests are refused for an unreported sibling, under either kind of sampling. In all, 5 and 4 of the 217 are refused.

## Several dead members, and distant bundles

Two or more dead members of another unreported bundle, or one further along the way, still counted as capacity. A bundle's load proves how many of its members work, though, because the flows of members that are over 95% full for minutes are slow. `UnreportedBundles` counts only those, in every check that a link does not fill.

`noGrantFillsADistantBundleWithUnreportedDeadMembers` and each seed of `noGrantFillsAWideBundleWithSeveralUnreportedDeadMembers` failed before this fix. On 20 healthy fabrics, with records that name the members of the racks' bundles only, 2 of 185 safe requests were refused under either kind of sampling.

A large fabric without port counters or reported members will nearly always have some bundle whose load is just below that of a whole number of members. Most of its requests are then refused, with that bundle's name. This was not measured.

## Two earlier reproductions expected such a grant

`routes/bundle_member_ignores_grants.py` (routes-2) and `routes/rename_releases_drain.py` (routes-22) begin with a grant for a member that no record or counter shows. Their inputs equal those with a dead member, where that grant fills a link or disconnects the host. It is now refused, so both stop with status 2 before their trigger.

Their replacements differ in that the records name the members: `select_ports` returns `100 * ifindex + source_port % 2`. For routes-22 that holds only until the first grant, and the script also requires that the rename leaves that drain `granted`. Both replacements pass, as do their controls.
