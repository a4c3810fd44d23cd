version: v2
clean: true
plugins:
  - local: protoc-gen-es
    out: src/client/generated
    opt: target=ts
inputs:
  - directory: proto
