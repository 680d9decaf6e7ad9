# `#!/bin/bash -leu` can lose Tutti's `srun`

**Found by** a tester, which is a model, in reading new fixes. If the profile reads an unset variable, bash gives up its start-up files, and so never mends the path. The last release does the same.

**Fix.** Under `-u` the hook first sets a `DEBUG` trap, which mends the path before the script's first command and removes itself. `set +u` round the
profile would have changed how that runs. A first try missed a script that begins with a subshell, so the trap is now inherited until it has fired.

**Test.** `TestAProfileThatFailsLeavesSlurmsCommandsFirst`.

**Cost.** None.

**Since then** that fix and its cost have gone with the hook, which [a first line](bug-026-srun-lost-from-path.md) has replaced. The tests stay.
