# Counted batches got no answer after their shards had changed

Found by comparing the manual with its earlier promise that timely messages are acknowledged while their window's index is unreachable.

**Cause.** Since W1 the proof is the batch's hash in the manifest. A sender regrouped all batches for new shards, also those of committed windows.

**Fix.** It keeps those unchanged, and sends them only to a node that knows of the commit, since any other would refuse mixed shards.

**Limits.** A sender that regroups all the same, and batches beyond a window's first 32,768, wait for a holder of the index. Only the sender's word
could answer them, which is what W1 and W2 disproved. A sound answer needs a key for each message on a majority of the nodes, which is the whole index.

**Cost.** Not measured.

**Test.** `AcknowledgementTest.acknowledgesWithoutAnyIndexAfterTheShardsHaveChanged`; `acknowledgesRegroupedRepeatsWithoutAnyIndex` is an expected failure.
