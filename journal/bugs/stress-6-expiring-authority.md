# stress-6: renewed credentials kept an expiring authority

**Found by** an independent model testing the API under stress.

**Cause.** A renewal copied the authority's first certificate, and issued certificates that outlasted it.

**Fix.** A renewal also issues the authority's certificate again, with the same subject and key, so old and new copies trust each other.

**Test.** `CredentialsTest.renewalExtendsTheAuthorityAndKeepsItsKey`.
