# Folders by layer

`internal/` had grown to 58 packages in one list, with `admin`, `admit` and `agent` side by side. The layers were in the
docs and the linter, and not in the tree. We listed each package's imports, and looked for an order of a few groups in which
none imports a later one. There was one without changing any code, so the move changed only paths.

The imports overruled three first guesses:

- `launch` reads like upkeep, but it imports `daemon`, which imports `folder` and `backup`. So it is with the server.
- `jobspec` reads like a contract, but it asks `plan` whether a workflow's pieces fit together. So it is with scheduling,
  and the public client imports it from there.
- `sim` is a driver as `daemon` is, but it plays traces and writes records. So it is in the lab.

We left `cli` whole, at over fifty files. Its verbs for jobs, for sites and for experiments could be three packages, but all
of them share exit codes and kinds of flag, which would need a fourth. A verb is already found by its file's name. We did not
build that split.
