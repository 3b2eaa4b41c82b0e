version: v2
inputs:
  - directory: proto
    paths: [proto/quorumglass/v1]
plugins:
  - local: [go, run, ./api/openapi]
    out: docs
    strategy: all
