# F87 and N5: a guest that had failed was completed or cancelled at its host

**Found by** testers, which are models. One had failed in its `prepare`, and its home gave a false reason and no output. Another had failed in its second piece.

**Cause.** No runs were read as no failure, and the first piece that was stopped hid a later one that had failed. Every reason but a prolog's was replaced on its way home.

**Fix.** A piece's or a stage-in's own failure decides. A stage-in's reason goes home, and its files stand as the guest's run.

**Tests.** In `hosting/record_test.go`, `TestAGuestsVerdictIsThatOfWhatFailed`.
