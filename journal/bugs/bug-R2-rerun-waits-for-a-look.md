# R2: a job with an alternative waited while its whole cluster was silent

**Found by.** A second reader, who is a model. The manual had been narrowed to fit it.

**Cause.** A fence stood until some machine had looked for the script's receipt. With none in touch it stood for ever, except in a cluster of one machine.

**Fix.** A fence waits for looks only while some machine is in touch, which also replaces the case for one machine. A cluster that takes the only word of a completion with it is like one that died a moment sooner.
The wait had a second purpose: the job must not run again on the first machine to return, before that has looked. So such a share is marked, and returning machines take no work until their looks are answered, or for 15 s.

| Option | Why not |
| --- | --- |
| Lift the fence only for a job with an alternative | The cluster does not know of those, and the parent may still choose it |
| Raise the fence again when a machine returns | The parent may have started the next attempt by then, and nothing there expects a fence to come back |

**Tests.** `TestAJobTakesItsAlternativeWhileItsWholeClusterIsSilent` and `TestTheFirstMachineToReturnLooksForReceiptsBeforeItTakesWork`.
