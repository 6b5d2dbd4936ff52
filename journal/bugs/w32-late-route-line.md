# W32: a late route line replaced a newer one

Found by an independent model testing the route feed.

## Symptom

A line that came 2 s late, after a watermark and a newer line of its prefix, stayed in force. A healthy link got the alarm.

## Cause

The reader overwrote the time of a late line with its watermark + 1 ms, so the history took it for the newest.

## Fix

An update has two times: when it takes effect, and the stated time that orders the updates of a prefix. The reader
changes only the first, and only the history compares the second.

Sending the stated time alone and leaving the delay to the history was rejected: `routes send` joins batches, a request may have
several watermarks and `analyze` reads 10 s ahead, so each would have applied a late line at another time.

## Cost

Route batch format 2; format 1 is still read, from logs and from senders. A new `routes send` or `replay` needs upgraded analyzers.

## Test

`RouteFeedModelTest` compares the stream, requests and `analyze` with a model, under reordering, repeats, redundant feeds and restarts.
