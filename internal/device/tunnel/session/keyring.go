package session

import (
	"crypto/ecdh"
	"slices"
	"sync"
	"time"

	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A keyring holds this device's WireGuard key, and then the others that its phones may know it by. It only grows.
type keyring struct {
	mu   sync.Mutex
	keys []*ecdh.PrivateKey
	ids  []*wg.Identity
}

// GatewayKeys returns the keys under which this device answers phones, its own first.
func (t *Table) GatewayKeys() []*ecdh.PrivateKey {
	t.keyring.mu.Lock()
	defer t.keyring.mu.Unlock()
	return slices.Clip(t.keyring.keys)
}

// identities are those of GatewayKeys.
func (t *Table) identities() []*wg.Identity {
	t.keyring.mu.Lock()
	defer t.keyring.mu.Unlock()
	return t.keyring.ids
}

// AddGatewayKeys adds to GatewayKeys.
func (t *Table) AddGatewayKeys(keys []*ecdh.PrivateKey) {
	r := &t.keyring
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		if !slices.ContainsFunc(r.keys, func(held *ecdh.PrivateKey) bool { return held.Equal(key) }) {
			r.keys, r.ids = append(r.keys, key), append(r.ids, wg.NewIdentity(key))
		}
	}
}

// keyTags returns how the public key of each of GatewayKeys begins.
func (t *Table) keyTags() (tags [][4]byte) {
	for _, key := range t.GatewayKeys() {
		tags = append(tags, [4]byte(key.PublicKey().Bytes()))
	}
	return tags
}

// PhonesHeard lists the phones that have had a session, and were last heard at an IPv4 address.
func (t *Table) PhonesHeard() (phones []envelope.Phone) {
	l := t.cfg.Layout()
	identities, tags := t.identities(), t.keyTags()
	for _, m := range l.Phones(l.Principal) {
		p := t.peers.find(m.Key)
		if p == nil || !p.met.Load() {
			continue
		}
		p.mu.Lock()
		i, at := slices.Index(identities, p.identity), p.remote.Load()
		p.mu.Unlock()
		if i >= 0 && at.Addr.Addr().Is4() {
			phones = append(phones, envelope.Phone{Addr: m.Addr, At: at.Addr, Gateway: tags[i], Hub: at.Key})
		}
	}
	return phones
}

// CallPhone starts a handshake with a phone that this device's partner has heard, unless it has been heard here.
func (t *Table) CallPhone(phone envelope.Phone) {
	m, ok := t.cfg.View().Roster.ByAddr(phone.Addr)
	if i := slices.Index(t.keyTags(), phone.Gateway); ok && m.Phone() && i >= 0 {
		p := t.Peer(m)
		p.act(func(now time.Duration) {
			if p.initiating != nil && now-p.initiating.began >= recallAfter { // the phone ignores a call that is dated before the partner's
				p.stopInitiating()
			}
		})
		p.callAt(packet.Remote{Key: phone.Hub, Addr: phone.At}, i)
	}
}

// ForgetPhones drops their sessions, which are of no use once the phones have made others with this device's partner.
func (t *Table) ForgetPhones() {
	for _, p := range t.peers.all() {
		if p.phone {
			p.drop()
		}
	}
}
