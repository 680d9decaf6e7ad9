version: "2"
run:
  tests: true
  build-tags: [browser]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, funlen, gocognit, gocritic, intrange, misspell, nilerr, revive, unconvert, unparam, usetesting]
  settings:
    funlen:
      lines: 80
      statements: -1
    gocognit:
      min-complexity: 35
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [tutti]
