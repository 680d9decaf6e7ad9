# Q11: a cancelled piece or a withdrawn alternative failed a sound job

**Found by** a model tester.

**How it showed.** A viewer was cancelled before it had made its `stage_out`, and the workflow failed. A partner withdrew a cluster that a waiting job named only as an alternative, and the job failed.

**Cause.** Any trouble in any copy failed the job. The one exception, an ended partnership, was known by comparing the message's words, and was not saved.

**Fix.** A cluster to which the inputs cannot be copied is ruled out, for whatever cause, and that is saved. The job fails only if no choice is left. A cancelled piece's missing results are named in the reason, and fail nothing.

**Test.** `TestAnAlternativeThatCannotHaveItsInputsIsRuledOut` and `TestACancelledPiecesMissingResultsFailNothing`.

**Cost.** The whole cluster is ruled out for that job, even if the trouble would have passed.
