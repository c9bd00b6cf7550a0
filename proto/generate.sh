#!/usr/bin/env bash
# Regenerates internal/rpc/pb from proto/. With arguments, regenerates only those files.
set -euo pipefail
cd "$(dirname "$0")/.."
paths=()
for file in "$@"; do paths+=(--path "proto/$(basename "$file")"); done
go tool -modfile=tools/buf/go.mod buf generate proto --template proto/buf.gen.yaml "${paths[@]}"
