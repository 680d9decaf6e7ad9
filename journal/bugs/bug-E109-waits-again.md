# E109: waits again

**Found by** a model tester.

**How it showed.** A restarted piece began while the service that it needs was down.

**Cause.** The first cue served for every later script.

**Fix.** Each new script waits for a cue of its own. That adds a field to the link between sites.

**Test.** `TestAScriptThatStartsAgainWaitsAgainForWhatItNeeds`.
