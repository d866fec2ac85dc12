#!/bin/sh
# Builds qmesh for each OS/ARCH given, or for all of them, into $DIST (./dist).
# Each Linux build also becomes a .deb. It needs only Go, git and gzip.
#
#   packaging/build.sh linux/amd64
set -eu
cd "$(dirname "$0")/.."

nfpm=github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64

SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
: "${DIST:=dist}" "${VERSION:=0.0.0+git$SOURCE_DATE_EPOCH.$(git rev-parse --short=12 HEAD)}"
STAGE=$(mktemp -d)
trap 'rm -rf "$STAGE"' EXIT
export SOURCE_DATE_EPOCH VERSION STAGE CGO_ENABLED=0
mkdir -p "$DIST"

go build -o "$STAGE/host" ./cmd/qmesh
for shell in bash zsh fish; do
	"$STAGE/host" completion $shell >"$STAGE/qmesh.$shell"
done

packaging/signer.sh "$STAGE/signer"

pack() { gzip -9n >"$STAGE/$1.gz"; }
pack NEWS <CHANGELOG.md
pack qmesh.1 <packaging/deb/qmesh.1
pack changelog <<END
qmesh ($VERSION) unstable; urgency=medium

  * See NEWS.gz.

 -- $(sed -n 's/^maintainer: //p' packaging/deb/nfpm.yaml)  $(git log -1 --format=%cD)
END
{
	echo "Go $(go env GOROOT)"
	GOOS=linux go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/qmesh | sort -u
} | while read -r name dir; do
	printf '\n== %s\n\n' "$name"
	find "$dir/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -exec cat {} +
done | pack third-party

for target; do
	os=${target%/*} ARCH=${target#*/}
	export ARCH
	binary=$DIST/qmesh-$os-$ARCH$(GOOS=$os go env GOEXE)
	GOOS=$os GOARCH=$ARCH go build -trimpath -o "$binary" \
		-ldflags "-s -w -X qmesh/internal/people/cli.version=$VERSION" ./cmd/qmesh
	echo "$binary"
	if [ "$os" = linux ]; then
		cp "$binary" "$STAGE/qmesh"
		go run $nfpm package --config packaging/deb/nfpm.yaml --packager deb --target "$DIST/qmesh_$ARCH.deb" >/dev/null
		echo "$DIST/qmesh_$ARCH.deb"
	fi
done
