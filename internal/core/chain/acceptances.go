package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// No seal has a time. So the device that exports a history signs when it accepted each entry. Like tallies, that travels in a
// lock of no voucher set, which every release passes over.

var acceptanceSet = wire.Digest("acceptances/1", 0)

// Acceptances say when a device accepted the entries up to a head.
type Acceptances struct {
	_      struct{} `cbor:",toarray"`
	Device wire.Key
	// Times is by position, in Unix milliseconds by that device's clock. It has 0 where the device made no note.
	Times []int64
}

func holdsAcceptances(c Certificate) bool { return c.Ballot.Set == acceptanceSet }

func acceptancesMessage(scope wire.Scope, c Certificate) []byte {
	c.Sigs = nil
	return wire.Message(scope, "acceptances/1", c)
}

// AddAcceptances signs the times at which the exporting device accepted a history's entries.
func (b *Bundle) AddAcceptances(device wire.Signer, times []int64) error {
	head := &b.Checkpoint.Head.Entry.Header
	c := Certificate{
		Ballot:  Ballot{Set: acceptanceSet, Target: Ref{Position: head.Position, Hash: head.Hash()}},
		Signers: wire.Encode(Acceptances{Device: device.Public(), Times: times}),
	}
	sig, err := device.Sign(acceptancesMessage(wire.Scope{Log: b.Log}, c))
	c.Sigs = []wire.Sig{sig}
	b.Locks = append(slices.Clip(b.Locks), c)
	return err
}

// acceptances returns the zero value for a bundle that has none.
func (b Bundle) acceptances(scope wire.Scope) (Acceptances, error) {
	i := slices.IndexFunc(b.Locks, holdsAcceptances)
	if i < 0 {
		return Acceptances{}, nil
	}
	c := b.Locks[i]
	a, err := wire.Decode[Acceptances](c.Signers)
	ofHead := b.Checkpoint != nil && b.Checkpoint.Head != nil && c.Ballot.Target.Hash == b.Checkpoint.Head.Entry.Header.Hash()
	if err != nil || !ofHead || len(c.Sigs) != 1 || !scope.Verify(wire.Claim{Key: a.Device, Message: acceptancesMessage(scope, c), Sig: c.Sigs[0]}) {
		return Acceptances{}, fmt.Errorf("%w: the times of the entries are not as their device signed them", wire.ErrForged)
	}
	return a, nil
}
