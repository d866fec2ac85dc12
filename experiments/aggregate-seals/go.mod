module aggregate-seals

go 1.26.8

require (
	github.com/cloudflare/circl v1.6.5
	github.com/hdevalence/ed25519consensus v0.2.0
	github.com/supranational/blst v0.3.17
)

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	golang.org/x/crypto v0.54.0 // indirect
	golang.org/x/sys v0.47.0 // indirect
)
