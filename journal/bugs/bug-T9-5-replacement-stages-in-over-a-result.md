# T9-5: a replacement's stage-in undid a job that then completed

**Found by.** A model tester.

**How it showed.** The machine of a `replace` job's script was silent past the node timeout, and the script completed meanwhile. A replacement staged in over its result. The machine returned, the job was `completed`, and its dependent read the input.

**Cause.** A recruit staged in as soon as it was chosen, though it could start only at the lost share's fence. Late word of a completion counted until another script had started.

**Fix.** A run with a stage-in asks for no recruit until those fences have passed. Word that comes later is doubted, as any exit after a loss is. That costs such a job its prolog and stage-in after the fence, and a node that is free sooner may go to another.

**Test.** `TestAReplacementDoesNotStageInBesideTheScriptThatItReplaces`. Word after the fence has no test on real processes, which would take 200 s.
