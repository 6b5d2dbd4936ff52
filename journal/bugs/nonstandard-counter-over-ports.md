# A nonstandard counter over several ports or domains looked like loss

Found by an independent model testing inputs. IPFIX exporters that number messages, or include a message's records in its number, had coverage down to 0.27 without loss
behind a proxy or with one counter for several domains.

Cause: each port's messages were joined into runs wherever a step equalled a size by chance. The runs of different ports then overlapped, so they were taken for separate streams.

Fix: a run never skips a number that another stream of the exporter has. Cost: independent streams with overlapping numbers send one run for each message to the localizer.

Test: `SequenceVariantsTest.followsANonstandardCounterOverPortsAndDomains`.
