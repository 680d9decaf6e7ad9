# Tasks of a large ensemble take their second alternative on an idle site

**Found by** a tester, which is a model, on real processes. A third of 600 did. The last release has it too, and it is open.

**Cause.** With hundreds of parts ahead, a pass does not reach a question about an alternative, and answers with a rough estimate. The parent takes that for a later start, and the other cluster answers "now".

**A fix.** The parent would have to ask again where an answer is only a guess, and stop doing so on a cluster that is really busy.

**Test.** `TestKnownALargeEnsembleTakesItsSecondAlternativesOnAnIdleSite` is expected to fail.

**Since then.** It stays, and the manual now states it: see [whole changes](../whole-changes.md).

We later tried answering "now" wherever the nodes are free beside runs and holds. The test then passes. We did not keep that, since it ignores the queue: a cluster whose idle nodes are all reserved would say "now" too.

**Fixed.** The pass had run out of work on its 724th quote, and put off the other 44. One that has made 128 quotes now leaves the rest for the next batch, up to four times. `TestALargeEnsembleTakesItsFirstAlternativesOnAnIdleSite` shows it.
