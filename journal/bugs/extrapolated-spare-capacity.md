# Bulk copies raised alarms although port counters were on

`week-stratified:10100214800` and `:10100223800` raised an alarm on a rack link 15 s after a bulk copy began, and the recorded port state was `SPARE_CAPACITY`.

An interval of up to 30 s counted once it lasted 4 s beyond the onset. The load since the onset was extrapolated from the usual load, which multiplies an error of that load by up to 6.5,
and "not estimated as full" was then read as "has spare capacity". Discards were diluted in the same way.

Spare capacity now needs a bound that assumes nothing about the rest of the interval: all of its octets and discards are assigned to the part between the onset and the latest slow flow.
That also covers an interval that outlasts the copy. Both runs now have no false alarm, and `PortLoadTest` has both ends of the interval.
