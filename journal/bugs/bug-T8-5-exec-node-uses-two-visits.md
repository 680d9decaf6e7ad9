# T8-5: `exec --node` was refused below the limit of visits

**Found by.** A model tester, at 99501ffc.

**How it showed.** Some of 60 commands that started at once on the script's node were refused.

**Cause.** The fix for F106 made a second visit to the script's node, even for a command on that node.

**Fix.** That node is not asked about itself. A command for another waits its turn to ask.

**Test.** None in Go. The tester's script was rerun.
