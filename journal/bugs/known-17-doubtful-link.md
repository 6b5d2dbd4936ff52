# known-17: A link with contradictory events left other switches' routes over it known

**Found** by a model reading the design of `routes derive --live`.

**Symptom.** Only the link's two switches became unknown. Other racks kept the routes of the event with the later time.

**Cause.** The derivation had only the states up and down.

**Fix.** While links are in doubt, `ShortestPathRoutes` computes the distances with all and with none of them. An entry whose next hops or
distance differ is printed with `possible_next_hops`. Any other entry is the same for every state of those links.

**Test.** `RouteDerivationTest.knownRoutesHoldForEveryStateOfTheDoubtfulLinks` compares traces with those of every such state, on 80 random
fabrics. Three tests of `LiveDerivationTest` had asserted that only the two switches have unknown routes, and now name the others too.

**Cost.** All tables are derived once more when a doubt begins or ends, and distances twice while it lasts.

## Host links

`routes derive` still ignores the state of a host's link. With MLAG, the routes stay as they are when one of a host's two links is down. With
host routes, they avoid that switch. The inventory and the events are the same in both.

## derived-host-routes

Unknown is right for both. While a host may have lost all links to one of its switches, each neighbor of its switches has an unknown route to it, so every path from another rack ends in one.
Comparing the routes of all switches with and without that switch would take a search for each such host, and leave the same flows untraced. Hosts behind a VTEP keep their routes.
