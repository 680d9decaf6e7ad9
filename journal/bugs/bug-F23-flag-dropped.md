# F23: flag dropped

**Found by** a model tester.

**How it showed.** `--on-node-loss` did nothing for a script with directives.

**Cause.** It was neither passed to their reader nor laid over the result.

**Fix.** It is laid over the result.

**Test.** `TestTheFlagForALostNodeAppliesToAScriptWithDirectives`.
