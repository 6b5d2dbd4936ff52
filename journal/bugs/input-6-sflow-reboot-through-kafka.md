# input-6: through Kafka, a rebooted sFlow switch lost most of its records

**Found by** an independent model testing the Kafka connector with a real broker.

**How it showed.** A switch rebooted 16 minutes after its previous boot. The cluster counted 74 of its next 15,000 records, and refused the others as possible copies.

**Cause.** The connector gave its datagrams no lease token, so nothing showed that a repeated number was new.

**Fix.** A datagram's token is the earliest `time_received` of its record and of all later records in its partition. A copy from an inlet whose clock is ahead thus gets the time of the other inlets. The cluster's other conditions remain: a hash has shown the restart, the datagram has the number and uptime that the new numbering has reached, and its number was counted at least 10 minutes earlier.

**Test.** `PartitionMergerTest.givesADatagramNoLeaseTokenThatALaterRecordContradicts`.

**Cost.** The coincidence of known-1 now applies to Kafka too: a copy could count twice if its inlet dated it late by the time between two boots, and by over 10 minutes, and no later record of its partition contradicted that. An inlet whose clock is behind lowers the tokens of a backlog, which can only refuse datagrams.

**Measured** with a real broker: 15,000 of 15,000 records count, and 12,000 of 12,000 at a lower rate. A second inlet whose clock was ahead by the time between the boots added 10,500 copies that continued the new numbering, and none counted again (one run each).
