# Two explorer seeds failed

**Found by** the explorer. A model that read them had blamed the rules for both.

**Cause.** In 3160228 the product was at fault after all. A cancelled job's silent machine was past its limit, so a new leader gave it up at once, 0.1 s before its report, and a pass ranked the owner by too little usage.
In 911637 with Slurm the rule was wrong. It counted 30 s from the start of a cut during which the bridge was down, where promise 1 counts from the bridge's return.

**Fix.** A leader that could not hear gives such an agent 3 s. The explorer's rule counts from the later of the cut and the return, and is otherwise as it was.

**Tests.** `TestANewLeaderGivesACancelledJobsAgentTimeToSayWhatItUsed`. Any change to the code changes what a seed plays, so both were played on the released code with only these two changes, and passed.

**Cost.** A cancelled job on a dead machine may end 3 s later after a change of leader.
