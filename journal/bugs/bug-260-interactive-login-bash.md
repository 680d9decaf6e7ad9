# `#!/bin/bash -li` read no profile

**Found by** a tester, which is a model, in reading new fixes. The job ran without its modules, and completed.

**Cause.** To keep Tutti's `srun` on the path, the profile is read from `BASH_ENV`. An interactive bash never reads that.

**Fix.** Such a shell is left alone, as it was in the last release. Its profile can still hide Tutti's `srun`.

**Test.** `TestOtherLoginShellsRunTheirScriptsAsTheyWould`.
