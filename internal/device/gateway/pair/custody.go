package pair

import (
	"crypto/ecdh"
	"encoding/hex"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// A clinic is what a pair serves.
type clinic struct {
	Home   string       `json:"home"`
	Phones []netip.Addr `json:"phones,omitempty"`
}

func clinicOf(r *roster.Roster, gateway *roster.Member) clinic {
	c := clinic{Home: gateway.Networks[0]}
	for _, phone := range r.Phones(gateway.Key) {
		c.Phones = append(c.Phones, phone.Addr)
	}
	return c
}

func (c clinic) equal(o clinic) bool { return c.Home == o.Home && slices.Equal(c.Phones, o.Phones) }

// became reports whether a clinic is now another, as it is if most of its remaining phones have moved to that one's gateway.
func (c clinic) became(now clinic, r *roster.Roster) bool {
	if c.Home == now.Home {
		return true
	}
	moved, elsewhere := 0, 0
	for _, phone := range c.Phones {
		if slices.Contains(now.Phones, phone) {
			moved++
		} else if _, member := r.ByAddr(phone); member {
			elsewhere++
		}
	}
	return moved > elsewhere
}

// A custody says for which clinic this machine holds each of its former keys, by the public key. It is immutable.
// A machine that is reused passes on no key of another clinic, whose phones may still trust that.
type custody map[string]clinic

func publicHex(key *ecdh.PrivateKey) string { return hex.EncodeToString(key.PublicKey().Bytes()) }

// at returns the custody once the machine serves a clinic. A key that is new to it is that clinic's.
func (c custody) at(here clinic, r *roster.Roster, former []*ecdh.PrivateKey) custody {
	next := custody{}
	for _, key := range former {
		owner, known := c[publicHex(key)]
		if !known || owner.became(here, r) {
			owner = here
		}
		next[publicHex(key)] = owner
	}
	return next
}

// heldFor leaves out the keys of other clinics than a gateway's.
func (c custody) heldFor(gateway *roster.Member, keys []*ecdh.PrivateKey) []*ecdh.PrivateKey {
	return lists.Filter(keys, func(key *ecdh.PrivateKey) bool {
		owner, known := c[publicHex(key)]
		return !known || owner.Home == gateway.Networks[0]
	})
}
