# A burst of link events stopped the watermarks of `routes derive`

Found by an independent model testing the fix of W35.

## Symptom

On the largest fabric, the 144 ports of a switch went down 1 ms apart and returned. The feed wrote 8 million lines and no watermark for 70 s.
d35e9d7 did the same for timely events, but merged late ones.

## Cause

One derivation, of 0.25 s and 28,000 lines, for each distinct event time.

## Fix

`LinkEventQueue` limits the derivations of each half second by the fabric's size, so small fabrics keep every event's own time.
The limit does not depend on arrival, so redundant feeds form the same groups.

A group is still split if the input pauses within it. If that run then ends, its successor would write only the difference over the whole
group, and leave the prefixes of the state in between: W35 again. `IntermediateRoutes` therefore derives the groups from before the start
event by event while the feed is idle, and restates every route that changed.

The burst now gives 50,672 lines, and watermarks at most 2.6 s apart. After a restart the idle pass took 70 s and wrote 4 million lines in one
batch, with watermarks at most 4.3 s apart. restart-after-switch-outage.md has since bounded that pass.

Rejected:

- Merging all late events, as d35e9d7 did. A late down and up cancel, and another run may have sent the down.
- Deriving the events from before the start one by one at once. Every restart would stall for each past burst.
- A line that replaces a device's whole table. It needs a new format, and would withdraw routes that another feed sent.

## Cost

On a large fabric, the routes of an event are dated up to 500 ms late, and a link that returns within its group changes none. After a
run ended inside a split group, its prefixes stay until the idle pass reaches them. They stay for good if only a redundant feed goes on.

## Test

`LinkEventBurstTest`, `RouteDerivationTest.derivesOnceForLateEventsThatTakeEffectTogether`.
