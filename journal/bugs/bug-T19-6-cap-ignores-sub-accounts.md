# T19-6: a sub-account with many users took the cap from its sibling

**Found by.** A model tester, in the third pass.

**How it showed.** Seven users of an account with one share got seven nodes of eight.

**Cause.** Our fix of F177 counted each turn against its user alone.

**Fix.** It counts against each account above the user too.

**Test.** `TestSubAccountsShareTheirParentsCapByTheirShares`.
