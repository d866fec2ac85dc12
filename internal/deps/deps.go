//go:build deps

// Package deps pins the libraries that the packages of qmesh build on.
package deps

import (
	_ "filippo.io/edwards25519"
	_ "github.com/chromedp/chromedp"
	_ "github.com/fxamacker/cbor/v2"
	_ "github.com/gaissmai/bart"
	_ "github.com/hanwen/go-fuse/v2/fs"
	_ "github.com/hdevalence/ed25519consensus"
	_ "github.com/miekg/dns"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "github.com/quic-go/quic-go"
	_ "github.com/rogpeppe/go-internal/testscript"
	_ "github.com/skip2/go-qrcode"
	_ "github.com/spf13/cobra"
	_ "github.com/vishvananda/netlink"
	_ "go.etcd.io/bbolt"
	_ "go.yaml.in/yaml/v3"
	_ "golang.org/x/crypto/ssh/agent"
	_ "golang.org/x/mod/sumdb/tlog"
	_ "golang.org/x/net/ipv4"
	_ "golang.org/x/sync/errgroup"
	_ "golang.org/x/term"
	_ "golang.org/x/text/encoding/unicode"
	_ "golang.org/x/time/rate"
	_ "golang.zx2c4.com/wireguard/tun/netstack"
	_ "pgregory.net/rapid"
)
