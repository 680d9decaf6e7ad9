# F96: a key ignored edited inputs

**Found by.** A model tester, at 1eb30806.

**How it showed.** `submit --wait` said that the job had completed, though the new data had never run.

**Cause.** Equal origins settle the question, and the origin had only each script's text.

**Fix.** It covers each script whole, as it was read, so a field that is added later counts too.

**Test.** `TestAKeyIsRefusedForEditedInputs`.
