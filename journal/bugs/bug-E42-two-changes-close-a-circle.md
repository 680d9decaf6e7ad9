# E42: two changes at once closed a circle of dependencies

**Found** by a model, in the known issues. It showed in 10 tries of 30.

**Cause.** The client looked for a circle and then made its change, and neither of two clients saw the other's.

**Fix.** A client first proposes its dependencies, which `Details` then shows. The scheduler makes the change only if that proposal has stood ever since.
So the last to propose sees all the others. If the circle needs another's proposal, it withdraws its own and tries again after a random pause.

**Not chosen.** Looking again after the change, and undoing it, cannot give back `aftercorr`, a singleton or a promised start.

**Cost.** One more call. A command that is killed midway can delay the opposite change by 15 s. A program that uses no client must look for circles itself, as before.

**Test:** `TestOnlyOneOfTwoChangesThatWouldCloseACircleIsMade`.
