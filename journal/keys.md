# What a key remembers

## The problem

A key's digest listed the fields that it covered, and nobody extended the list. A test that changes each field of a job in turn found 16
that were ignored, among them the folder, the environment and the output file. So `CASE=2 tutti submit --key run` returned the job of case 1.

The old list left out two things on purpose, because a true retry changes them: the environment, and a begin time given as an offset.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Which fields | A longer list | It would fall behind again: seven fields were added while we worked on this |
| | The whole encoded job, less what only describes it | Chosen. An unset field adds no bytes, so stored digests survive new fields. A test pins one |
| Environment | Only what `--env` names | The API cannot tell those from the inherited ones, and parameters are often passed by inheritance |
| | All of it | `OLDPWD` changes with a `cd` there and back, and a requeued job that submits has a new `TUTTI_ATTEMPT` |
| | All but a list of variables that describe the login or an enclosing job | Chosen. Leaving one off the list costs a refusal that names the cause, never a wrong job |
| Begin | A new field for the offset | Exact, but programs that compute "now plus an hour" themselves would be refused on each retry |
| | Equal times, or equal distances from the submission to within 30 s | Chosen. No client changes |

A key from an earlier release has only the old digest, and is judged by it.

## Bulk commands

`tutti hold` of 20,000 task ids ran out of its 10 s, and blamed the cluster. Two costs grew with the square of the array. Each name was resolved
by its own call, which expanded the array's indices again, and the scheduler walked the whole array after each task. With both
mended, holding and then cancelling all 20,000 takes under 5 s, with the site's start. The time limit now counts from the last answer, for each scheduler apart,
so one cluster that is down neither stops the others' jobs nor is blamed for them.
