# `#!/bin/bash -leu` can lose Tutti's `srun`

**Found by** a tester, which is a model, in reading new fixes. If the profile reads an unset variable, bash gives up its start-up files, and so never mends the path. The last release does the same.

**Not fixed.** `set +u` round the profile is likely to do, but would change how such a profile runs, and it was found too late for that to be tested.

**Test.** `TestAProfileThatFailsLeavesSlurmsCommandsFirst` is expected to fail.
