# The search for drained switches could outlast a window

Found by an independent model reading the fix of W50, and measured afterwards.

## Symptom

On the largest fabric, without the racks' routes, searching from all 972 other switches took over 8 s. Coverage does so in every window if they export. With all routes it took 0.1 to 0.8 s.

## Cause

A search that finds no rack reads the tables of every switch that routes toward its start.

## Fix

One pass over the routed links finds the switches that a rack can reach, and the search skips the others: 0.03 s. Sharing the results of failed searches still took 8 s.

## Cost

That pass, in a window that needs a search. No result changes.

## Test

`TransitSearchTest` and `CoverageStatusTest` check the results. No test checks the time.
