# T3-1: a script after an alternative never ran

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** `--piece a:1,or=b:1,script=x` idled on `a`, completed, and let its dependents run.

**Cause.** A setting after `or=` is the alternative's, and a piece with no script is simulated.

**Fix.** An alternative may have a script only if its piece has one.

**Test.** `TestAScriptThatOnlyAnAlternativeHasIsRefused`.
