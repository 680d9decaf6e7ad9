# T18-4: any cap made a workflow with one long stage-in late

**Found by.** A model tester who read that fix.

**How it showed.** On an idle site with a roomy `max_nodes`, it missed its begin time, or failed its deadline.

**Cause.** ef45916f refused a hold to a capped part whose begin time was far. A part needs its hold as soon as another piece must begin to stage in.

**Fix.** A part is not late once it is within its workflow's reach, or has a hold.

**Test.** `TestARoomyCapDoesNotDelayAWorkflowWithOneLongStageIn`.
