#!/bin/sh
# Builds qmesh on a patched wireguard-go, for journal/data-path.md. Run it in a checkout of 04b8eb7.
# usage: build.sh PROGRAM PATCH...
set -eu
program=$1 work=$(mktemp -d)
shift
trap 'rm -r "$work"' EXIT
go mod download golang.zx2c4.com/wireguard
cp -r "$(go list -m -f '{{.Dir}}' golang.zx2c4.com/wireguard)" "$work/fork"
chmod -R u+w "$work/fork"
for patch; do patch -s -p1 -d "$work/fork" <"$patch"; done
cp go.mod go.sum "$work"
go mod edit -replace "golang.zx2c4.com/wireguard=$work/fork" "$work/go.mod"
go build -modfile "$work/go.mod" -o "$program" ./cmd/qmesh
