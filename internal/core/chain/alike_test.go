package chain_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestRemovalsOfManyKeysMatchThoseOfEach(t *testing.T) {
	keys := make([]wire.Key, 12)
	for i := range keys {
		keys[i] = wire.Key{byte(i + 1)}
	}
	for seed := range uint64(20) {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 2), Cheap: true})
		l, random := org.Ledger(), rand.New(rand.NewPCG(seed, 0))
		for serial := range uint64(12) {
			first, admin := random.IntN(len(keys)), org.Admins[random.IntN(len(org.Admins))]
			some := keys[first : first+1+random.IntN(len(keys)-first)]
			b := chain.Bundle{Orders: []chain.Order{org.Order(some, admin)}}
			if random.IntN(4) == 0 {
				b = chain.Bundle{Withdrawals: []chain.Withdrawal{org.Withdrawal(admin, chain.Withdrawal{Serial: serial + 1, Keys: some})}}
			}
			_, _ = l.Add(b) // some are withdrawn or held
			if got, want := l.RemovalsOf(keys), l.Removals(); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d: got %v, want %v", seed, serial, got, want)
			}
		}
	}
}
