version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - errname
    - errorlint
    - fatcontext
    - gocheckcompilerdirectives
    - gocritic
    - makezero
    - mirror
    - misspell
    - nilerr
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard: # The layers of docs/architecture.md.
      rules:
        protocol:
          files: ["**/internal/protocol/**", "!**/ledgertest/**", "!$test"]
          allow: [$gostd, cepheid.example/ceres/internal/protocol/]
        node:
          files: ["**/internal/node/**", "!$test"]
          list-mode: lax
          allow: [cepheid.example/ceres/internal/node/, cepheid.example/ceres/internal/programs, cepheid.example/ceres/internal/protocol/, cepheid.example/ceres/internal/version]
          deny:
            - { pkg: cepheid.example/ceres/, desc: "the node imports only the protocol, the programs and the version" }
        verify:
          files: ["!**/internal/verify/**", "!**/internal/cli/**", "!**/cmd/**", "!**/bench/**", "!$test"]
          deny:
            - { pkg: cepheid.example/ceres/internal/verify/, desc: only commands import the test tools }
    errcheck:
      exclude-functions:
        - (net/http.ResponseWriter).Write
    gocritic:
      enabled-checks:
        - initClause
      disabled-checks:
        - ifElseChain
    govet:
      enable:
        - nilness
        - unusedwrite
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB"
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: time-naming
        - name: unreachable-code
        - name: var-naming
          arguments: [[], [], [{ skip-package-name-checks: true }]]
  exclusions:
    presets:
      - std-error-handling # Unchecked Close, Flush, Remove and print calls.

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
