# Q19, A3: a completed job ran again, though its receipt could be read

**Found by** a tester, which is a model.

**How it showed.** In three ways. The only machine with the mount was not among the five that were asked. A look took 8 s, and nobody waited for it. An agent that was in touch inferred a loss, and nobody looked at all.

**Cause.** A look gave a receipt or nothing, and nothing stood for a missing folder, an error and a timeout alike. The fence counted the looks that had been asked.

**Fix.** See [searching for a receipt](../searching-for-a-receipt.md).

**Test.** Those in `fleet/search_test.go`, and `TestALookSaysWhetherItHasReadTheScriptsOwnFolder`.

**What it costs, and what stays.** A job is held if no machine can tell for 30 s. So one whose whole cluster is silent no longer takes its alternative by itself. The bridge's look still takes a failure for none.
