// Package seals compares a seal of Ed25519 signatures by a bounded set with one BLS signature by any
// number of vouchers. The first won: see journal/ten-times.md. Run: go test -bench . -v
package seals

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"math"
	"testing"

	curve "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/hdevalence/ed25519consensus"
	blst "github.com/supranational/blst/bindings/go"
)

var (
	ballot = make([]byte, 130)
	// Keys would need a proof of possession when they enter the log, against rogue keys.
	domain = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

func quorum(vouchers int) int { return (vouchers+6)/2 + 1 }

// A scheme makes one seal by q vouchers. It returns a check of that seal against
// a message, a voucher's work to sign, and the bytes of the signatures and of a key.
type scheme func(q int) (verify func(message []byte) bool, sign func(), sigBytes, keyBytes int)

var schemes = map[string]scheme{"ed25519": plain, "bls-circl": circl, "bls-blst": withCgo}

func plain(q int) (func([]byte) bool, func(), int, int) {
	keys, sigs := make([]ed25519.PublicKey, q), make([][]byte, q)
	var private ed25519.PrivateKey
	for i := range q {
		keys[i], private, _ = ed25519.GenerateKey(nil)
		sigs[i] = ed25519.Sign(private, ballot)
	}
	return func(message []byte) bool {
		batch := ed25519consensus.NewPreallocatedBatchVerifier(q)
		for i := range q {
			batch.Add(keys[i], message, sigs[i])
		}
		return batch.Verify()
	}, func() { ed25519.Sign(private, ballot) }, 66 * q, 0
}

// circl is pure Go, as the releases must be. Its package bls has no mode for many signers of one message, so this uses the curve.
// Here and in withCgo the keys are already decoded and checked, which favours BLS.
func circl(q int) (func([]byte) bool, func(), int, int) {
	keys, sum := make([]curve.G2, q), new(curve.G1)
	var private curve.Scalar
	sign := func() *curve.G1 {
		sig := new(curve.G1)
		sig.Hash(ballot, domain)
		sig.ScalarMult(&private, sig)
		return sig
	}
	sum.SetIdentity()
	for i := range q {
		_ = private.Random(rand.Reader)
		keys[i].ScalarMult(&private, curve.G2Generator())
		sum.Add(sum, sign())
	}
	seal := sum.BytesCompressed()
	return func(message []byte) bool {
		var sig, hash curve.G1
		var key curve.G2
		key.SetIdentity()
		for i := range keys {
			key.Add(&key, &keys[i])
		}
		hash.Hash(message, domain)
		return sig.SetBytes(seal) == nil &&
			curve.ProdPairFrac([]*curve.G1{&sig, &hash}, []*curve.G2{curve.G2Generator(), &key}, []int{1, -1}).IsIdentity()
	}, func() { sign() }, len(seal), curve.G2SizeCompressed
}

func withCgo(q int) (func([]byte) bool, func(), int, int) {
	blst.SetMaxProcs(1)
	keys, sum := make([]*blst.P2Affine, q), new(blst.P1Aggregate)
	var private *blst.SecretKey
	for i := range q {
		private = blst.KeyGen([]byte(rand.Text() + rand.Text()))
		keys[i] = new(blst.P2Affine).From(private)
		sum.Add(new(blst.P1Affine).Sign(private, ballot, domain), false)
	}
	seal := sum.ToAffine().Compress()
	return func(message []byte) bool {
		return new(blst.P1Affine).Uncompress(seal).FastAggregateVerify(true, keys, message, domain)
	}, func() { new(blst.P1Affine).Sign(private, ballot, domain) }, len(seal), blst.BLST_P2_COMPRESS_BYTES
}

func TestASealFitsOnlyItsBallot(t *testing.T) {
	for name, scheme := range schemes {
		if verify, _, _, _ := scheme(5); !verify(ballot) || verify(ballot[1:]) {
			t.Error(name)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	for name, scheme := range schemes {
		for _, vouchers := range []int{32, 64, 150, 1400} {
			verify, _, sigBytes, keyBytes := scheme(quorum(vouchers))
			b.Run(fmt.Sprintf("%s/sealers=%d", name, vouchers), func(b *testing.B) {
				for b.Loop() {
					verify(ballot)
				}
				b.ReportMetric(float64(sigBytes+(vouchers+7)/8), "seal-bytes")
				b.ReportMetric(float64((34+keyBytes)*vouchers), "mandate-bytes")
			})
		}
	}
}

func BenchmarkSign(b *testing.B) {
	for name, scheme := range schemes {
		_, sign, _, _ := scheme(1)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sign()
			}
		})
	}
}

// TestDarkClinics prints the chance that leases stop, if some of 1,400 clinics go dark regardless of their keys.
func TestDarkClinics(t *testing.T) {
	const all = 1400
	choose := func(n, k int) float64 {
		log := func(n int) float64 { l, _ := math.Lgamma(float64(n + 1)); return l }
		return log(n) - log(k) - log(n-k)
	}
	for _, sealers := range []int{32, 64, 150, all} {
		fewest := sealers - quorum(sealers) + 1
		line := fmt.Sprintf("%4d sealers, fewest %3d:", sealers, fewest)
		for _, dark := range []int{280, 420, 490, 560, 630, 700} {
			chance := 0.0
			for k := max(fewest, sealers-(all-dark)); k <= min(sealers, dark); k++ {
				chance += math.Exp(choose(dark, k) + choose(all-dark, sealers-k) - choose(all, sealers))
			}
			if line += fmt.Sprintf("  %d: %.1e", dark, chance); chance > 1.001 {
				t.Errorf("a chance of %v", chance)
			}
		}
		t.Log(line)
	}
}
