# T5-5: switching a machine off skipped the look for its receipt

**Found by** a model tester, in the fix of E1.

**How it showed.** With `power_off`, a completed job ran again, though its receipt lay in a shared folder.

**Cause.** The looks were timed by the fence, which switching off ends at once. So does `tutti dead`.

**Fix.** A cluster with `power_off` looks from before the node timeout until the fence goes. `tutti dead` has one look made, and waits 3 s for it.

**Test.** `TestAReceiptIsFoundThoughItsMachineLosesItsFenceEarly`.
