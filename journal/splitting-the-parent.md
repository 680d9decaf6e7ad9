# Splitting the parent

## The problem

`Parent` had 277 methods and 35 fields, and any method could reach any field. Replaced nodes, preemption and partner sites were all about to add to it.

## What the calls showed

Each method was sorted by its file into agreeing a start, running an attempt, shared plumbing or serving calls, and the calls between those were counted.
I expected a tangle. There were only seven names that crossed from agreeing to running, and four back, and moving five methods left four and three.

| Option | Verdict |
| --- | --- |
| Two packages | Both halves read and write `workflow`, `part` and `link` throughout, so nearly every field would be exported |
| Two objects that embed `Parent` | No boundary: the compiler would allow all that it did before |
| **Two objects over a shared `registry`, each seeing the other through a small interface** | A new call across the line needs a new line in an interface, where a reader sees it |

| Object | Methods | Sees of the others |
| --- | --- | --- |
| `negotiator` | 104 | `attempts`: 4 |
| `runner` | 66 | `starts`: 3 |
| `registry` | 42 | `driver`: 4 |
| `Parent`, which loads, serves and dispatches | 68 | all |

No behaviour changed. `workflow` itself is still one struct with the fields of both halves.
