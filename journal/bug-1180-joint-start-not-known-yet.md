# A workflow passes one whose joint start is not known yet

**Found by** a developer, which is a model, in the simulator, while fixing [1222](bug-1222-promised-in-the-order-of-quotes.md). It was not run on real processes.

**How it showed.** Two workflows were let in together. The first one's turn had not come on its other cluster, so it waited. The second was promised a start on their shared cluster that delayed the first by most of a day.

**Cause.** A waiting part is reserved at its joint start, which the parent knows only after each cluster's next survey. The second one's quote was made before that.

**Open.** No fix was tried. The later round could wait for that joint start and then ask again. That would delay promises behind every workflow that is put off, and needs a bound where surveys are slow.

**Test.** `TestKnownAWorkflowPassesOneThatWasLetInWithIt` is expected to fail.
