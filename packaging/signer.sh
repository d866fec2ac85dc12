#!/bin/sh
# Builds the signer that "qmesh desk" gives to browsers, into a directory.
# The command looks for it in qmesh-signer beside the program, and in /usr/share/qmesh/signer.
#
#   packaging/signer.sh "$(go env GOPATH)/bin/qmesh-signer"
set -eu
mkdir -p "$1"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

GOOS=js GOARCH=wasm go build -trimpath -ldflags '-s -w' -o "$out/signer.wasm" ./cmd/qmesh-signer
gzip -9nf "$out/signer.wasm"
chmod 644 "$out/signer.wasm.gz"
install -m 644 "$(go env GOROOT)/lib/wasm/wasm_exec.js" "$out/"
