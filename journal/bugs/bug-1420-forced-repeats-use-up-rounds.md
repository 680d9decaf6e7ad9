# Repeats that others forced used up a fixed start's rounds

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1222-promised-in-the-order-of-quotes.md) that made it common. The last release has the same result, less often and for another cause.

**How it showed.** Five workflows were let in together, and all fitted at one time. The last had a fixed start, and was promised one ten hours later.

**Cause.** A workflow asks again to stay behind an earlier one that does, and that counted among its three rounds. None was left for its own need.

**Fix.** Those repeats are counted apart, up to six.

**Test.** `TestAFixedStartKeepsItsOwnRepeatsAfterThoseThatOthersForce`, which marks the rounds as forced itself. The tester's script has the whole chain.

**A lead** from the same tester became [1590](bug-1590-many-fixed-starts-run-out-of-rounds.md).
