# A deadline fails a job only when its last start has passed

To fail a job when its reserved start is too late would be a guess: starts are reckoned from limits, and most jobs end early. So a timer in the lobby
fires at the deadline less the shortest limit. No workflow is promised a later start, so no promise is taken back for a deadline. A job that may have completed, or whose
scheduler's clock is a guess, is left until that is known. It does not start meanwhile (seed 38280596832649245), and on a guess it keeps its place, so its nodes may idle.

A booking's end works alike. Once it has had go it is a workflow of priority 1, which must start again within its booked time. To have it also end by then would
allow no retry, since its limit is all of that time. So a retry may run past the booked end, and its priority takes the nodes of ordinary workflows that were promised there.
Without that a busy site would leave it no room. So a booking's script may not ask for its own requeue.
