# F141: A piece began with the address of a lost service

**Found by** a model that tested the real programs.

**How it showed.** The service was replaced before it was ready, and the piece that needed it could not reach it.

**Cause.** Its variables were made at T.

**Fix.** They are made at the cue, as are its ready command's. The fleet and pilots send the latest places ahead of a cue.

**Test.** `TestAPieceThatWaitsIsToldWhereItsServiceThenIs`.
