# A guest with a range beside a piece of another kind was never held

**Found by** a developer, which is a model, in the simulator's seed 2199024305351. The last release fails it too.

**Cause.** The host checked a hold against the quote's room alone, though its growth offered more. The home then asked for the grown size, held the least one, and was refused for that being smaller.

**Fix.** A quote allows its growth, and any smaller part.

**Tests.** `TestAQuoteAllowsItsGrowthAndAnySmallerPart`.
