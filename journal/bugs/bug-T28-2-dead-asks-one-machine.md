# T28-2: `tutti dead` asked only one machine for a receipt

**Found by** a model tester.

**How it showed.** That machine's agent was restarting, and a completed job ran again.

**Cause.** The lookers take turns, and a death left time for one turn.

**Fix.** Up to five are asked at once.

**What stays.** They have 3 s, so a slower file system still loses the receipt.

**Test.** `TestADeathIsDeclaredOnlyAfterSeveralMachinesHaveLookedForAReceipt`.
