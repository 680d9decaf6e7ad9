# Bug 6301: `squeue` took 13 s to fail

**Found by** the outside check's plan `any`, which the lead, a model, ran. The parent could not reach cluster `a` for 36 s, and `b` was down for 6 s of those.
Tools such as Parsl kill a command after 10 s.

**Cause.** So that a long history can be read, every answer restarted the command's one clock of 8 s. When `b` came back, its answer gave the parent 8 s more.

**Fix.** Each call also has 8 s of its own, for all of the commands that share that clock. A command whose calls follow one another may still take longer in all, as a long listing must.

**Test.** `TestOneSchedulersLateAnswerDoesNotPutOffAnothersFailure` took 14 s without the fix, and takes 8 s.
