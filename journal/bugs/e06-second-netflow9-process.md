# detector E6: a second NetFlow v9 process was decoded with the first one's template

Listed by an independent model after reading the journal.

**Symptom.** A process with the same source id and numbers up to 4,096 ahead had its octets and packets exchanged. At up to 16 ahead that lasted until its own template came.

**Cause.** Any step forward on a new port counted as a proxy's change of port, and each step back only undid one such step. Only one message in 31 was recorded, so the size of the step was unknown.

**Fix.** Every message is recorded. A new port with the very next number is decoded at once. After a gap its data waits, as data without a template does. It is then decoded with its own
template if that has come, not at all if the former port has gone on, and otherwise with the former port's. From the second on, a step back outweighs a step forward.

**Rejected.** Weighing the first step back like that would lose a proxy's data after one reordered datagram.

**Cost.** One more hash lookup for each v9 message. After a change of port with a loss, 4 s of data are forwarded up to 4 s later, still within their window's lateness.

**Still open.** If the first process is silent for those 4 s, or the second has exactly the next number, the datagrams up to the deadline equal those of a proxy.

**Tests.** In `ExporterVariantsTest`: `waitsForTheOwnTemplateOfASecondProcessWhoseNumbersAreAhead`, `decodesNothingOfASecondProcessWhileTheFirstContinues`, and the four after it for proxies.
