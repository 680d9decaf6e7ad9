# A range got its least beside a piece that took a whole kind

**Found by** a tester (a model), on real processes.

**How it showed.** On an idle cluster, a piece of 1 to 8 nodes got 1, because the workflow's other piece took both GPU nodes.

**Cause.** A quote had one count of spare nodes: those that could be lost from any kind. That is right for holds that the child has not yet seen, and it is 0 if any piece
is tight. The parent also used it for how far ranges could grow.

**Fix.** Where pieces compete for kinds, a quote also says how far each can grow, all together and the first piece first. The parent takes holds in flight off each.

**Test.** `TestARangeGrowsBesideAPieceThatTakesAWholeKind`, with both orders and with two ranges.

**Cost.** A new field in a quote, and a second look at the plan for such a part.
