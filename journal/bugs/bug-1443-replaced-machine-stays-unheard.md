# A script that was lost on a replaced machine stayed unheard for ever

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1264-replaced-machine-ends-a-doubt.md) that caused it.

**Cause.** That fix kept the share whenever the run could have ended otherwise. Nearly every lost script could, if only by being lost later.

**Fix.** It is kept only if the other end is no loss, or the piece stands by for a hetjob's script elsewhere.

**Test.** `TestAShareOnAReplacedMachineIsDroppedIfNoDoubtRestsOnIt`.
