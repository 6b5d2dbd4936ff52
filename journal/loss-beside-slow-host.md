# Loss beside a slow host is still missed

Found by an independent model testing the fixes of W64. Open, and without a test. Four hosts become six times slower, and their links later drop 5%.
With the loss 300 s later, 1 of 8 links had an alarm within 120 s (d35e9d7: 4). With 620 s, 5 of 8 did (d35e9d7: 8).

Cause, from reading: the advisory stops the host's offset from being learned, and `Assessment` takes the factor only after 500 s of one episode, and never updates it.
