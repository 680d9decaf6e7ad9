# Bug E114: with no list of holders, revoking a misspelt name succeeded

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** `tutti revoke alcie` exited with 0, and Alice's credential went on working.

**Cause.** A folder with no `holders` file was excused from the check.

**Fix.** No file is an empty list. The name is still revoked, and the command fails unless it has `--unlisted`.

**Test.** `TestRevokingAnUnknownNameFailsWithNoListOfHolders`.
