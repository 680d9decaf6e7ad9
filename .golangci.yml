version: "2"
run:
  # The language is that of go.mod's go line, whatever its toolchain line says.
  go: "1.26"
  tests: true
  build-tags: [mpi, browser, slurm, netns, redis]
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
          files: ["**/internal/scheduling/**", "**/internal/contract/{core,timers}/**", "!$test"]
          list-mode: strict
          allow: [
            bytes$, cmp$, container/heap$, container/list$, crypto/sha256$, encoding/binary$, errors$, fmt$, hash/fnv$, iter$, maps$, math$, math/bits$,
            path$, slices$, sort$, strconv$, strings$, time$, unicode, connectrpc.com/connect/v2$, google.golang.org/protobuf/proto$, google.golang.org/protobuf/encoding/protowire$,
            tutti/api/tuttiv1$, tutti/internal/contract/rows$, tutti/internal/contract/wire$, tutti/internal/contract/core$,
            tutti/internal/contract/timers$, tutti/internal/contract/site$, tutti/internal/text/hostlist$, tutti/internal/text/suggest$,
            tutti/internal/text/term$, tutti/internal/text/units$, tutti/internal/scheduling/agent$, tutti/internal/scheduling/fairshare$,
            tutti/internal/scheduling/fleet$, tutti/internal/scheduling/history$, tutti/internal/scheduling/jobspec$,
            tutti/internal/scheduling/lobby$, tutti/internal/scheduling/pilot$, tutti/internal/scheduling/plan$, tutti/internal/scheduling/planner$,
            tutti/internal/scheduling/calibration$, tutti/internal/scheduling/forecast$, tutti/internal/scheduling/leads$, tutti/internal/scheduling/uplink$,
            google.golang.org/protobuf/reflect/protoreflect$, tutti/internal/scheduling/crossing$, tutti/internal/scheduling/hosting$,
            github.com/klauspost/compress/zstd$, tutti/internal/scheduling/stowage$, tutti/internal/scheduling/transfers$, tutti/internal/scheduling/partners$]
        parent:
          files: ["**/internal/scheduling/parent/**", "!$test"]
          deny:
            - {pkg: tutti/internal/scheduling/agent, desc: &link the parent knows a cluster only through the link protocol}
            - {pkg: tutti/internal/scheduling/fairshare, desc: *link}
            - {pkg: tutti/internal/scheduling/fleet, desc: *link}
            - {pkg: tutti/internal/scheduling/plan, desc: *link}
        process:
          files: ["**/internal/replication/**", "!$test"]
          list-mode: strict
          allow: [
            bytes$, cmp$, crypto/sha256$, encoding/binary$, errors$, fmt$, io, log$, log/slog$, maps$, math$, slices$, strconv$, strings$, sync, time$,
            connectrpc.com/connect/v2$, github.com/cockroachdb/pebble/v2, github.com/klauspost/compress/s2$, go.etcd.io/raft/v3, google.golang.org/protobuf,
            tutti/api/tuttiv1$, tutti/internal/contract/rows$, tutti/internal/contract/wire$, tutti/internal/contract/core$,
            tutti/internal/contract/timers$, tutti/internal/contract/site$, tutti/internal/replication/clock$,
            tutti/internal/replication/detour$, tutti/internal/replication/relay$, tutti/internal/replication/replica/, tutti/internal/replication/session$]
        basics:
          files: ["**/internal/text/**", "**/internal/contract/{endpoint,pki,site}/**", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/contract/wire$, tutti/internal/contract/core$, tutti/internal/text/hostlist$, tutti/internal/text/suggest$,
            tutti/internal/text/term$, tutti/internal/text/textfile$, tutti/internal/text/tomlfile$, tutti/internal/text/units$]
          deny:
            - {pkg: tutti/internal, desc: &below every layer is built on these packages}
            - {pkg: tutti/client, desc: *below}
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/contract/core$, tutti/internal/contract/endpoint$, tutti/internal/scheduling/jobspec$,
            tutti/internal/contract/pki$, tutti/internal/contract/tether$, tutti/internal/contract/wire$, tutti/internal/text/suggest$]
          deny:
            - {pkg: tutti/internal, desc: other programs link the client}
        front-ends:
          files: ["**/internal/frontend/**", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/contract/site$, tutti/internal/text/hostlist$, tutti/internal/text/suggest$, tutti/internal/text/term$,
            tutti/internal/text/textfile$, tutti/internal/text/tomlfile$, tutti/internal/text/units$, tutti/internal/scripts/jobenv$,
            tutti/internal/frontend/jobfile$, tutti/internal/scheduling/jobspec$, tutti/internal/contract/core$,
            tutti/internal/frontend/sbatch$, tutti/internal/frontend/srun$, tutti/internal/frontend/once$, tutti/internal/frontend/interrupt$,
            tutti/internal/frontend/inside$, tutti/internal/scripts/step$]
          deny:
            - {pkg: tutti/internal, desc: &public a front end reaches a scheduler only through tutti/client}
            - {pkg: tutti/api/tuttiv1/tuttiv1connect, desc: *public}
        judges:
          files: ["**/internal/*/{audit,record,report,siteplan}/**", "!$test"]
          list-mode: lax
          allow: [
            tutti/internal/contract/wire$, tutti/internal/contract/core$, tutti/internal/contract/site$, tutti/internal/text/hostlist$,
            tutti/internal/text/jsonl$, tutti/internal/scheduling/jobspec$, tutti/internal/scheduling/plan/reference$,
            tutti/internal/lab/trace$, tutti/internal/lab/record$, tutti/internal/lab/audit$]
          deny:
            - {pkg: tutti/internal, desc: a check must not share the code that it checks}
        outsider:
          files: ["**/check/{act,faults,judge,load,record}/*.go", "**/check/{main,run}.go"]
          deny:
            - {pkg: tutti/internal, desc: the check uses only what users have}
        drivers:
          files: ["**/internal/*/{admit,daemon,gateway,sim,transport,watchdog}/**", "!$test"]
          deny:
            - {pkg: tutti/client, desc: &above a driver knows nothing of those who call or judge it}
            - {pkg: tutti/internal/lab/audit, desc: *above}
            - {pkg: tutti/internal/frontend/sbatch, desc: *above}
            - {pkg: tutti/internal/frontend/slurm, desc: *above}
            - {pkg: tutti/internal/frontend/web, desc: *above}
        # The folders, from the bottom up.
        below-contract:
          files: ["**/internal/text/**", "!$test"]
          deny: [{pkg: tutti/internal/contract, desc: &upward a folder imports only those below it}]
        below-scheduling:
          files: ["**/internal/{text,contract}/**", "!$test"]
          deny: [{pkg: tutti/internal/scheduling, desc: *upward}]
        below-replication:
          files: ["**/internal/{text,contract,scheduling}/**", "!$test"]
          deny: [{pkg: tutti/internal/replication, desc: *upward}]
        below-scripts:
          files: ["**/internal/{text,contract,scheduling,replication}/**", "!$test"]
          deny: [{pkg: tutti/internal/scripts, desc: *upward}]
        below-upkeep:
          files: ["**/internal/{text,contract,scheduling,replication,scripts}/**", "!$test"]
          deny: [{pkg: tutti/internal/upkeep, desc: *upward}]
        below-server:
          files: ["**/internal/{text,contract,scheduling,replication,scripts,upkeep}/**", "!$test"]
          deny: [{pkg: tutti/internal/server, desc: *upward}]
        below-frontend:
          files: ["**/internal/{text,contract,scheduling,replication,scripts,upkeep,server}/**", "!$test"]
          deny: [{pkg: tutti/internal/frontend, desc: *upward}]
        below-lab:
          files: ["**/internal/{text,contract,scheduling,replication,scripts,upkeep,server,frontend}/**", "!$test"]
          deny: [{pkg: tutti/internal/lab, desc: *upward}]
        below-cli:
          files: ["**/internal/{text,contract,scheduling,replication,scripts,upkeep,server,frontend,lab}/**", "!$test"]
          deny: [{pkg: tutti/internal/cli, desc: *upward}]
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
        path-except: ^internal/(scheduling|replication|contract/(core|timers)|lab/sim)/
      - linters: [forbidigo, gocritic]
        text: ^(use of|ruleguard)
        path: _test\.go$
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [tutti]
