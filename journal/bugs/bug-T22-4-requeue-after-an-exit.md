# T22-4: a piece could ask for a requeue after its script had exited

**Found by.** A model tester, in trying a fix.

**How it showed.** The workflow ran again.

**Cause.** The fix of 5200 refused the request only in a piece that was being stopped.

**Fix.** It is refused after the script's exit too, unless the piece has had a warning or a signal.

[The related entry](bug-5200-trap-repeats-a-workflow.md) has the design and names its tests.
