# Q16: a mistyped cluster was blamed on `dir`

**Found by** a model tester.

**How it showed.** `cluster = "Basalt"` with `dir = "~/runs"` was refused since the folder was not an absolute path.

**Cause.** A script was checked before its cluster's name, and an unknown cluster counted as near.

**Fix.** Names are checked first.

**Test.** `TestAMistypedClusterIsNotBlamedOnItsFolder`.

**Cost.** Nothing.
