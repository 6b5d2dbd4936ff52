# Three wrong checks at the start of a node

Found by an independent model testing the operator's tools. A node whose name did not resolve at boot, or whose clock was before
its certificate, exited with status 2, which the service does not restart. A node started with a key that was not its
certificate's. A restored node ignored newer topology files without the usual warning.

## Cause

Transient conditions were reported as invalid input. The key was not compared with the certificate. The warning belongs to
`Initializer`, which a restore skipped.

## Fix

The transient conditions give status 1. A test signature checks the key. `Initializer` runs
after a restore too, without proposing.

## Cost

A node with a misspelled host name is restarted every 2 s.

## Test

`CredentialsTest` covers the name and the key. The clock and the warning have no test.
