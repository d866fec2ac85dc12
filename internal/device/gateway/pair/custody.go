package pair

import (
	"crypto/ecdh"
	"encoding/hex"
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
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
// It serves only where some phone was enrolled before roster.PhoneFormat, so that the log cannot say which keys are needed.
type custody map[string]clinic

func publicHex(key *ecdh.PrivateKey) string { return hex.EncodeToString(key.PublicKey().Bytes()) }

// at returns the custody once the machine serves a clinic. A key that is new to it is that clinic's, unless the log says otherwise.
func (c custody) at(here clinic, r *roster.Roster, former []*ecdh.PrivateKey) custody {
	next := custody{}
	for _, key := range former {
		owner, known := c[publicHex(key)]
		if !known {
			owner, known = dialling(r, key)
		}
		if !known || owner.became(here, r) {
			owner = here
		}
		next[publicHex(key)] = owner
	}
	return next
}

// dialling finds the clinic of a phone that the log says may dial a key.
func dialling(r *roster.Roster, key *ecdh.PrivateKey) (clinic, bool) {
	if r.Format() < roster.PhoneFormat {
		return clinic{}, false
	}
	for _, phone := range r.AllPhones() {
		if gateway, ok := r.Member(phone.Via); ok && slices.Contains(phone.Dials, wire.TunnelKeyOf(key)) {
			return clinicOf(r, gateway), true
		}
	}
	return clinic{}, false
}

// heldFor reports whether a key is of no other clinic than a gateway's.
func (c custody) heldFor(gateway *roster.Member, key *ecdh.PrivateKey) bool {
	owner, known := c[publicHex(key)]
	return !known || owner.Home == gateway.Networks[0]
}
