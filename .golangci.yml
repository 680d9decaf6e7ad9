version: "2"
run:
  tests: true
  build-tags: [browser]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, funlen, gocognit, gocritic, intrange, misspell, nilerr, revive, unconvert, unparam, usetesting]
  settings:
    funlen:
      lines: 80
      statements: -1
    gocognit:
      min-complexity: 35
    gocritic:
      enabled-checks: [ruleguard]
      settings:
        ruleguard:
          rules: ${base-path}/lint/cores.go
          failOn: all
    # The layers of docs/architecture.md. Each list is all that its packages may import from this module.
    depguard:
      rules:
        cores:
          files: ["**/internal/{agent,child,core,fairshare,fleet,history,jobspec,lobby,parent,plan,timers}/**", "!$test"]
          list-mode: strict
          allow: [
            bytes$, cmp$, container/heap$, crypto/sha256$, encoding/binary$, errors$, fmt$, hash/fnv$, iter$, maps$, math$, math/bits$, path$,
            slices$, sort$, strconv$, strings$, time$, unicode, connectrpc.com/connect/v2$, google.golang.org/protobuf/proto$,
            tutti/api/tuttiv1$, tutti/internal/rows$, tutti/internal/wire$, tutti/internal/core$, tutti/internal/timers$,
            tutti/internal/site$, tutti/internal/hostlist$, tutti/internal/suggest$, tutti/internal/term$, tutti/internal/units$,
            tutti/internal/agent$, tutti/internal/fairshare$, tutti/internal/fleet$, tutti/internal/history$,
            tutti/internal/jobspec$, tutti/internal/lobby$, tutti/internal/plan$]
        parent:
          files: ["**/internal/parent/**", "!$test"]
          deny:
            - {pkg: tutti/internal/agent, desc: &link the parent knows a cluster only through the link protocol}
            - {pkg: tutti/internal/fairshare, desc: *link}
            - {pkg: tutti/internal/fleet, desc: *link}
            - {pkg: tutti/internal/plan, desc: *link}
        process:
          files: ["**/internal/{clock,replica,session}/**", "!$test"]
          list-mode: strict
          allow: [
            bytes$, cmp$, encoding/binary$, errors$, fmt$, io, log$, log/slog$, maps$, math$, slices$, strconv$, strings$, sync, time$,
            connectrpc.com/connect/v2$, github.com/cockroachdb/pebble/v2, go.etcd.io/raft/v3, google.golang.org/protobuf,
            tutti/api/tuttiv1$, tutti/internal/rows$, tutti/internal/wire$, tutti/internal/core$, tutti/internal/timers$,
            tutti/internal/site$, tutti/internal/clock$, tutti/internal/replica/, tutti/internal/session$]
        basics:
          files: ["**/internal/{endpoint,hostlist,jsonl,pki,site,suggest,term,textfile,tomlfile,units}/**", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/wire$, tutti/internal/core$, tutti/internal/hostlist$, tutti/internal/suggest$, tutti/internal/term$,
            tutti/internal/textfile$, tutti/internal/tomlfile$, tutti/internal/units$]
          deny:
            - {pkg: tutti/internal, desc: &below every layer is built on these packages}
            - {pkg: tutti/client, desc: *below}
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: lax
          allow: [tutti/internal/core$, tutti/internal/endpoint$, tutti/internal/jobspec$, tutti/internal/pki$, tutti/internal/suggest$]
          deny:
            - {pkg: tutti/internal, desc: other programs link the client}
        front-ends:
          files: ["**/internal/{follow,jobfile,sbatch,slurm,srun,web}/**", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/site$, tutti/internal/hostlist$, tutti/internal/suggest$, tutti/internal/term$, tutti/internal/textfile$,
            tutti/internal/tomlfile$, tutti/internal/units$, tutti/internal/jobenv$, tutti/internal/jobfile$, tutti/internal/jobspec$,
            tutti/internal/core$, tutti/internal/sbatch$, tutti/internal/srun$, tutti/internal/step$]
          deny:
            - {pkg: tutti/internal, desc: &public a front end reaches a scheduler only through tutti/client}
            - {pkg: tutti/api/tuttiv1/tuttiv1connect, desc: *public}
        judges:
          files: ["**/internal/{audit,record,report}/**", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/wire$, tutti/internal/core$, tutti/internal/site$, tutti/internal/hostlist$, tutti/internal/jsonl$,
            tutti/internal/jobspec$, tutti/internal/plan/reference$, tutti/internal/trace$, tutti/internal/record$, tutti/internal/audit$]
          deny:
            - {pkg: tutti/internal, desc: a check must not share the code that it checks}
        drivers:
          files: ["**/internal/{admit,daemon,gateway,sim,transport,watchdog}/**", "!$test"]
          deny:
            - {pkg: tutti/client, desc: &above a driver knows nothing of those who call or judge it}
            - {pkg: tutti/internal/audit, desc: *above}
            - {pkg: tutti/internal/sbatch, desc: *above}
            - {pkg: tutti/internal/slurm, desc: *above}
            - {pkg: tutti/internal/web, desc: *above}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer|Local|LoadLocation|Time\.Local)$
          msg: time and timers come from the driver
        - pattern: ^(print|println|fmt\.(Print|Scan).*|log\.(Print|Fatal|Default).*|slog\.(Debug|Info|Warn|Error|Default).*|site\.Load|vfs\.Default)$
          msg: only a driver does I/O
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo, gocritic]
        text: ^(use of|ruleguard)
        path-except: ^internal/(agent|child|core|fairshare|fleet|history|jobspec|lobby|parent|plan|timers|clock|replica|session|sim)/
      - linters: [forbidigo, gocritic]
        text: ^(use of|ruleguard)
        path: _test\.go$
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [tutti]
