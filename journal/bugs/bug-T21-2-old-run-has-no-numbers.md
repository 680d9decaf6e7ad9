# T21-2: after an upgrade, a replacement staged in under another node's number

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The job completed on shards 0, 2 and 2.

**Cause.** Runs of format 6 saved no numbers.

**Fix.** A new leader numbers them as their scripts see them.

**Test.** `TestARunOfTheSixthFormatIsNumberedAsItsScriptSeesIt`.
