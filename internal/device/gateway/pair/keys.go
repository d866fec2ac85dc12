package pair

import (
	"crypto/ecdh"
	"crypto/hpke"
	"maps"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// The members of a pair give each other the keys that their phones dial, and keep no others.

// A tag is how a public key begins.
type tag = [4]byte

func tagOf(key *ecdh.PrivateKey) tag { return tag(key.PublicKey().Bytes()) }

func (a *arming) wantsKeys(partner wire.Key, offers []tag) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.keyed != partner || a.lacks(offers)
}

func (a *arming) lacksKeys(offers []tag) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.lacks(offers)
}

// lacks counts a key that the next start would not find.
func (a *arming) lacks(offers []tag) bool {
	return len(lists.Without(offers, lists.Map(without(a.phones.GatewayKeys(), a.dropped), tagOf))) > 0
}

// noteHabits follows the sessions of a gateway's phones, and returns the keys that they were last heard under.
func (a *arming) noteHabits(phones []*roster.Member, keys []*ecdh.PrivateKey, logged []wire.TunnelKey) []*ecdh.PrivateKey {
	next := habits{}
	for _, phone := range phones {
		if last, ok := a.habits[phone.Addr]; ok {
			next[phone.Addr] = last
		}
	}
	for _, heard := range a.phones.PhonesHeard() {
		next[heard.Addr] = heard.Gateway
		if slices.ContainsFunc(logged, func(key wire.TunnelKey) bool { return tag(key[:]) == heard.Gateway }) {
			delete(next, heard.Addr)
		}
	}
	used := next.among(keys)
	if kept := without(a.dropped, used); !maps.Equal(next, a.habits) || len(kept) < len(a.dropped) {
		a.habits, a.dropped = next, kept
		a.saver.Save()
	}
	return used
}

// habits hold the key that each phone has dialled, where the log names another: a phone that was moved may have kept its settings. They are immutable.
type habits map[netip.Addr]tag

func (h habits) among(keys []*ecdh.PrivateKey) []*ecdh.PrivateKey {
	tags := slices.Collect(maps.Values(h))
	return lists.Filter(keys, func(key *ecdh.PrivateKey) bool { return slices.Contains(tags, tagOf(key)) })
}

// cover reports whether each of some phones has been heard, or has its keys in the log.
func (h habits) cover(phones []*roster.Member) bool {
	return len(phones) > 0 && lists.Every(phones, func(phone *roster.Member) bool {
		_, heard := h[phone.Addr]
		return heard || len(phone.Dials) > 0
	})
}

// keysFor notes that this machine serves a gateway's phones, and returns the keys that it holds for them, its own first.
func (a *arming) keysFor(r *roster.Roster, gateway *roster.Member) []*ecdh.PrivateKey {
	a.mu.Lock()
	defer a.mu.Unlock()
	keys := a.phones.GatewayKeys()
	dialled, complete := r.DialledKeys(gateway.Key)
	if a.dialled, a.dialsKnown = dialled, complete; complete {
		used := a.noteHabits(r.Phones(gateway.Key), keys, dialled)
		dialled = append(lists.Map(used, wire.TunnelKeyOf), dialled...)
		a.dialled = dialled
		return store.PickKeys(keys, append([]wire.TunnelKey{wire.TunnelKeyOf(keys[0])}, dialled...))
	}
	if len(keys) > store.MaxFormerKeys { // more than a partner can save
		if used := a.noteHabits(r.Phones(gateway.Key), keys, nil); a.habits.cover(r.Phones(gateway.Key)) {
			return store.PickKeys(keys, slices.Concat([]wire.TunnelKey{wire.TunnelKeyOf(keys[0])}, lists.Map(used, wire.TunnelKeyOf), dialled))
		}
	}
	if next := a.custody.at(clinicOf(r, gateway), r, keys[1:]); !maps.EqualFunc(next, a.custody, clinic.equal) {
		a.custody = next
		a.saver.Save()
	}
	return lists.Filter(keys, func(key *ecdh.PrivateKey) bool {
		return slices.Contains(dialled, wire.TunnelKeyOf(key)) || a.custody.heldFor(gateway, key)
	})
}

// keyBinding ties sealed keys to one pair.
func keyBinding(giver, taker wire.Key) []byte {
	return slices.Concat([]byte("qmesh/phone-keys/1"), giver[:], taker[:])
}

// sealKeys encrypts keys to the partner. It returns nil if that one's key in the log is no usable one.
func sealKeys(keys []*ecdh.PrivateKey, m members) []byte {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(m.partner.Tunnel[:])
	if err != nil {
		return nil
	}
	sealed, _ := hpke.Seal(public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), keyBinding(m.self.Key, m.partner.Key), []byte(store.FormatKeys(keys...)))
	return sealed
}

// takeKeys ignores what it cannot open, and so the next query asks again.
func (a *arming) takeKeys(sealed []byte, m members) {
	private, err := hpke.NewDHKEMPrivateKey(a.phones.GatewayKeys()[0])
	if err != nil {
		return
	}
	text, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), keyBinding(m.partner.Key, m.self.Key), sealed)
	if err != nil {
		return
	}
	keys, err := store.ParseKeys(string(text))
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && (a.keyed != m.partner.Key || a.lacks(lists.Map(keys, tagOf))) {
		a.keyed = m.partner.Key
		a.phones.AddGatewayKeys(keys)
		a.keepOnly(keys)
		a.saver.Save()
	}
}

// keepOnly gives up the keys that the partner has not given and no phone dials, such as another clinic's. Until a partner
// has answered none is given up, since this machine's log may be too old to name its phones.
func (a *arming) keepOnly(given []*ecdh.PrivateKey) {
	if !a.dialsKnown {
		a.dropped = without(a.dropped, given)
		return
	}
	var needed []wire.TunnelKey
	for _, key := range given {
		needed = append(needed, wire.TunnelKeyOf(key))
	}
	former := a.phones.GatewayKeys()[1:]
	a.dropped = without(former, store.PickKeys(former, append(needed, a.dialled...)))
}

func without(keys, others []*ecdh.PrivateKey) []*ecdh.PrivateKey {
	return lists.Filter(keys, func(key *ecdh.PrivateKey) bool {
		return !slices.ContainsFunc(others, func(other *ecdh.PrivateKey) bool { return other.Equal(key) })
	})
}

// saveKeys amends the keys on disk, to which 'qmesh phone restore' may have added meanwhile.
func saveKeys(dir string, former, dropped []*ecdh.PrivateKey) error {
	saved, err := store.LoadFormerKeys(dir)
	if next := without(slices.Concat(saved, without(former, saved)), dropped); err == nil && !slices.Equal(next, saved) {
		return store.SaveFormerKeys(dir, next)
	}
	return err
}
