# T76-1: a job of one piece with a slow profile never started, if the parent planned it

**Found by** a tester, which is a model.

**How it showed.** With a profile of 6 s, `sbatch --export=NONE -M a,b` was held after five tries. The same script with `-M a` completed.

**Cause.** [Q17's fix](bug-Q17-a-script-begins-after-its-window.md) took a lease for a sign of partners. Every job that the parent plans has one.

**Fix.** The profile must fit in the window only if the job has another piece.

**Test.** `TestAJobOfOnePieceMayHaveASlowProfileThoughTheParentPlansIt`.

**What it costs, and what stays.** Nothing.
