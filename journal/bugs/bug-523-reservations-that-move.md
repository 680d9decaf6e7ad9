# An admin's reservations that float or repeat gave false starts

**Found by** a developer, from a tester's lead, on real Slurm.

| Flag | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TIME_FLOAT` | A workflow too long to fit before it was quoted a start behind it, and lost each hold a second later. | It was read as standing still. | It keeps its nodes from its start, for ever. |
| `DAILY` | A workflow too long for any day's pause was promised a start in 8 days. | Repeats were listed for a week, and the nodes then looked free. | Beyond that week, only what fits in the longest pause has room. |
| `WEEKDAY`, `WEEKEND` | A workflow that fitted in the weekend was promised a start in 8 days. | Both were read as `DAILY`. | They move as in Slurm, by the day on which each ends. |

That it is the day of the end was measured, with a controller whose midnight fell within the reservation. `MAINT` and `OVERLAP` needed nothing: the bridge avoids both, and moved a hold when maintenance was booked over it.

**Cost.** On nodes with a floating reservation, a workflow gets a hold only once it would end before that begins.

**Tests.** `TestReservationsAreForeseenAsSlurmMovesThem`, `TestPartThatFitsBetweenNoTwoRepeatsIsPromisedNothing`.
