# E11: failure in a cut

**Found by** a model tester.

**How it showed.** A script that fails because of a cut between its nodes is failed for good.

**Cause.** A machine that comes back unharmed clears its loss.

**Fix.** None yet. The commit "Keep requests to requeue, and judge outlived runs like others" made such a failure a loss if the roll call was not whole and an agent was silent. Three of the fleet's tests failed: the outcome came to depend on the order of reports, and on faults that the script could not have felt. So that was taken out. A next try should go by what the script's own machine saw.

**Test.** It has no Go test yet.
