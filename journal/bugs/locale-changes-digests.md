# The locale changed verdicts and digests

**Found by** an independent model testing the operator's tools. With `LC_ALL=ar_EG.UTF-8` on one analyzer, `verify` reported mismatches.

**Cause.** `String.formatted` uses the default locale's digits and separators, and digests cover the text of findings.

**Fix.** `main` sets the default locale to `Locale.ROOT`. Over 100 files format numbers, including generated configuration, so a
locale in each call would have left the next call wrong. The product has no translated text.

**Cost.** Not measured.

**Test.** `NodeExitTest.verdictsDoNotDependOnTheLocale`.
