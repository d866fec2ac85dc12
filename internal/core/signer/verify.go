package signer

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Verify checks every signature in a snapshot, because the tool signs
// saved changes unasked and a daemon could invent one. The seals of all past
// authority entries are among them, so it skips the batches that an earlier
// call returned as verified, and checks the rest while the roster is decoded.
func Verify(b chain.Bundle, verified []wire.Hash) (l *chain.Ledger, seen []wire.Hash, err error) {
	known := func(claims []wire.Claim) bool {
		batch := digestClaims(claims)
		seen = append(seen, batch)
		_, found := slices.BinarySearchFunc(verified, batch, wire.Hash.Compare)
		return found
	}
	if !CheckAside(known, func(scheme wire.Scheme) { l, err = chain.Load(b, scheme) }) {
		return l, nil, err
	}
	slices.SortFunc(seen, wire.Hash.Compare)
	return l, slices.Compact(seen), err
}

// CheckAside runs read with a scheme that says yes at once, and checks on other
// processors each batch that is not known to be good. If one is bad it returns false,
// after running read again with the real scheme, so that read can name the object. known may be nil.
func CheckAside(known func([]wire.Claim) bool, read func(wire.Scheme)) (good bool) {
	var checks errgroup.Group
	batches := make(chan []wire.Claim, batchesAhead)
	for range runtime.GOMAXPROCS(0) {
		checks.Go(func() (err error) {
			for claims := range batches {
				if err == nil && !(wire.Scope{}).Verify(claims...) {
					err = wire.ErrForged
				}
			}
			return err
		})
	}
	var batch []wire.Claim
	reading := true
	read(func(claims []wire.Claim) bool {
		if !reading {
			return wire.Scope{}.Verify(claims...)
		}
		if known == nil || !known(claims) {
			if batch = append(batch, claims...); len(batch) >= leastBatch {
				batches <- batch
				batch = nil
			}
		}
		return true
	})
	reading = false
	batches <- batch
	close(batches)
	if good = checks.Wait() == nil; !good {
		read(nil)
	}
	return good
}

const (
	// Among leastBatch others, a signature takes about half the time that it would alone.
	leastBatch = 32
	// batchesAhead is how far the reading may get ahead of the checks.
	batchesAhead = 64
)

func digestClaims(claims []wire.Claim) wire.Hash {
	h := sha256.New()
	for i := range claims {
		c := &claims[i]
		h.Write(c.Key[:])
		h.Write(c.Sig[:])
		h.Write(binary.BigEndian.AppendUint64(nil, uint64(len(c.Message))))
		h.Write(c.Message)
	}
	return wire.Hash(h.Sum(nil))
}
