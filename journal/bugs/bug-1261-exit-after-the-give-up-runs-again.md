# A job that exited with 0 after its machines were given up ran again

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1160-completed-beside-a-silent-machine.md). The last release lets it complete.

**How it showed.** Both machines were cut off. The script went on past the node timeout and exited with 0. Its own machine was heard again, and the other was not.

**Cause.** That fix hoped only that a silent machine had lasted until it was given up. But nothing tells it of that, so it may last until its fence.

**Fix.** It is hoped to have lasted that long, and the job is held.

**Test.** `TestAScriptThatExitsAfterItsMachinesWereGivenUpMayHaveCompleted`.
