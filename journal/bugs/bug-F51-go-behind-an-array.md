# F51: an array at a partner delayed another workflow's go

**Found** by a model that tested partners. With 9,000 tasks on their way, a go waited 17 s at the host, and only the home's piece started.

**Cause.** A host takes a partner's orders at a bounded rate, and had one line for all of them.

**Fix.** Once the oldest order has waited 50 ms, those about attempts go first, and the home's users take turns with the rest. A guest's own orders never change places: a go takes the earlier ones with it.
Joint starts are split by user, so that each stays between the orders that it came between.

**Not chosen.** Letting every ask go first would have let a later workflow of one user's take nodes ahead of that user's array.

**Tests:** `TestAGoPassesAnArrayButNotItsOwnGuestsOrders` and `TestAUsersAskPassesOnlyOtherUsersArrays`.
