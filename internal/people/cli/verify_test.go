package cli

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestAHistoryThatIsVerifiedCanBeImported(t *testing.T) {
	t.Parallel()
	o := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 3)})
	o.Fill(4, 2)
	sound, a := o.Ledger().Export(true).Encode(), new(app)
	a.Stderr = io.Discard
	if _, err := a.audit(sound, wire.Hash{}); err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		file, at := slices.Clone(sound), random.IntN(len(sound))
		file[at] ^= 1 << random.IntN(8)
		if _, err := a.audit(file, wire.Hash{}); err != nil {
			continue
		}
		b, err := chain.DecodeBundle(file)
		if err == nil {
			_, err = chain.Load(b, nil)
		}
		if err != nil {
			t.Fatalf("with byte %d spoiled it is verified, and cannot be imported: %v", at, err)
		}
	}
}
