# Q10: jobs completed on each other's inputs, or on old ones

**Found by** a model tester.

**How it showed.** Two jobs had `dir = "$RUN"`, with the job's id in `RUN`, and shared one folder. Another job was held, given a dependency that had already mended its inputs, and released. It ran on the old ones.

**Cause.** A variable that rested on an unset one counted as set. Inputs were awaited again only while a dependency was unmet.

**Fix.** Such a variable counts as unset in a folder's name, so the job fails before it starts. A job that has not run reads its inputs afresh after any hold or new dependency.

**Test.** `TestAFolderThatRestsOnAnUnsetVariableHasNoName` and `TestInputsAreReadAfreshAfterAHoldOrANewDependency`.

**Cost.** A release lists and compares the inputs again. A staged job loses its promise when it is given a dependency, even one that is met. A folder still cannot be named by the job's id.
