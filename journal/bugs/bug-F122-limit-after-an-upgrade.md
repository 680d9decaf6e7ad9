# Bug F122: a script that ran through an upgrade showed a limit that it did not have

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** `tutti limit` saved 10m, and the job timed out at its old 35 s.

**Cause.** A watchdog of format 5 ignores a longer limit, and the scheduler could not tell.

**Fix.** The agent reports `fixed_limit` for such a record, and `whyNotLonger` refuses before anything is saved, for jobs and workflows alike.

**Test.** `TestAScriptOfFormat5IsRefusedALongerLimit`.
