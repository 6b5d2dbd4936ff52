# A sampling interval stayed unknown after two domains had once disagreed

**Found by** a model reading the decoder. Changing a switch's interval causes such a disagreement until every domain has announced it.

**Cause.** Nothing removed the conflict from the shared options.

**Fix.** It is removed once all announcements have had one value for an hour. A plain timeout would periodically share the value of
one of two domains that still disagree.

**Cost.** Not measured.

**Test.** `TemplateDecodingTest.sharesAnIntervalOnceDomainsHaveAgreedAgainForAnHour`.
