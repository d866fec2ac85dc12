package liar

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// fields is a sync message whose type is the replica's own affair.
type fields map[int]cbor.RawMessage

// The keys of the fields that are tampered with.
const (
	summaryLength = 1
	pullWant      = 1
	answerObjects = 1
	answerHolds   = 2
)

// edit returns body with a change made, if it is of a kind.
func edit(body []byte, kind replica.Kind, change func(fields)) []byte {
	is, payload, err := replica.Unframe(body)
	var m fields
	if err != nil || is != kind || cbor.Unmarshal(payload, &m) != nil {
		return body
	}
	change(m)
	return replica.Frame(kind, wire.Encode(m))
}

// Is reports whether body is a message of one of some kinds.
func Is(body []byte, kinds ...replica.Kind) bool {
	kind, _, err := replica.Unframe(body)
	return err == nil && slices.Contains(kinds, kind.Unpacked())
}

// Boast returns a summary that claims a far longer log than anyone's, so that its receiver pulls.
func Boast() []byte {
	return replica.Frame(replica.KindSummary, wire.Encode(fields{summaryLength: wire.Encode(1 << 30)}))
}

// Boastful makes the claim of Boast in any summary or answer.
func Boastful(body []byte) []byte {
	if Is(body, replica.KindSummary) {
		return Boast()
	}
	return edit(body, replica.KindAnswer, func(m fields) { m[answerHolds] = Boast()[2:] })
}

// FromScratch turns a pull into a new device's, which gets a checkpoint however old that is.
func FromScratch(body []byte) []byte {
	return edit(body, replica.KindPull, func(m fields) { m[pullWant] = wire.Encode(chain.Want{}) })
}

// forgeries are the ways to spoil a whole checkpoint.
var forgeries = []func(*chain.Checkpoint){
	func(c *chain.Checkpoint) { // another membership, under the real signatures
		c.Manifest = roster.Empty().Manifest()
		c.Head.Entry.Header.Members = c.Manifest.Root()
	},
	func(c *chain.Checkpoint) { c.Manifest = roster.Empty().Manifest() },
	func(c *chain.Checkpoint) { // the real manifest, and other members in one part
		other := roster.Empty()
		if c.Manifest == nil {
			other, _ = other.Apply(roster.Change{Format: roster.TreeFormat})
		}
		c.Parts = other.AllParts()
	},
	func(c *chain.Checkpoint) { c.Head.Votes = c.Head.Votes[:len(c.Head.Votes)-1] },
	func(c *chain.Checkpoint) { c.Head.Seal = nil },
	func(c *chain.Checkpoint) {
		if c.Head.Seal != nil {
			c.Head.Seal.Sigs[0][0] ^= 1
		}
	},
	func(c *chain.Checkpoint) { slices.Reverse(c.Proof) }, // a head that need not extend the device's
	func(c *chain.Checkpoint) { c.Steps = nil },           // no word of the admins' replacement
	func(c *chain.Checkpoint) {
		for i := range c.Steps {
			c.Steps[i].Mandate.Authority.K = 1
		}
	},
}

// Forge spoils the checkpoint in an answer in the nth of several ways, going
// round. It reports false for any other message.
func Forge(body []byte, n int) (forged []byte, ok bool) {
	forged = edit(body, replica.KindAnswer, func(m fields) {
		b, err := wire.Decode[chain.Bundle](m[answerObjects])
		if ok = err == nil && b.Checkpoint != nil && b.Checkpoint.Head != nil && len(b.Checkpoint.Head.Votes) > 0; ok {
			forgeries[n%len(forgeries)](b.Checkpoint)
			m[answerObjects] = wire.Encode(b)
		}
	})
	return forged, ok
}
