# A booking that exactly filled its allowance was refused

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** The fifteenth booking of 12 minutes passed an allowance of 3 node-hours.

**Cause.** A fifth of an hour has no exact floating-point form, and the sum came out above 3.

**Fix.** The sum is of node-seconds, which is exact for limits in whole seconds.

**Test.** `TestBookingsMayFillAnAllowanceExactly`. Its first form still failed with the fix, since the helper that makes a spec adds a second to the limit.
