# T6-4: a listener that had completed lost its last bytes after a cut

**Found by** a tester, which is a model. It was a race, in 3 runs of 5.

**Cause.** A caller that meets again also has the far machine asked. That had forgotten the script, so it came to say that the tunnel was gone, and could be there before the end that still lingered. Until F91 was fixed, a host passed no such question on.

**Fix.** A machine that has forgotten the script says nothing to a caller that meets again. Callers find a dead end by the roll call of F113, as listeners do. Asking the lingering ends was tried first, but those are in porters that the agent has let go.

**Tests.** `TestAMachineThatHasForgottenAScriptAnswersAllButItsOldCallers`. A test with six plain cuts never lost the race, and was dropped.
