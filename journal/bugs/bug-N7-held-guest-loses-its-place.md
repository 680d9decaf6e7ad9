# N7: a guest that was held and released lost its place

**Found by** a tester, which is a model.

**Cause.** A host dates a guest from its first mention, and forgot one that was withdrawn before it had run.

**Fix.** A guest that has had a place keeps its row until its workflow has finished, as one that has run does. Taking the date from the home was not built, since that could lie. The cost is that it counts as one of the partner's parts meanwhile.

**Tests.** `TestAGuestThatIsHeldAndReleasedKeepsItsPlace`.
