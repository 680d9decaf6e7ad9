# F19: completed and replaced

**Found by** a model tester.

**How it showed.** A `replace` job ran again though its completion had been reported.

**Cause.** A completion counted only if it came before the machine was given up.

**Fix.** It counts until another script is started. If other nodes had been taken from it by then, the job is held.

**Test.** `TestAScriptThatCompletesAfterItsMachineWasGivenUpIsNotReplaced`.
