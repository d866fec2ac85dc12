package pair

import (
	"crypto/ecdh"
	"crypto/hpke"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/onlink"
)

// armedFile holds the key of the gateway that this standby is armed for.
const armedFile = "standby"

// arming decides whether a standby may take over. It is armed once its gateway has given it the phones' keys, and has proved that
// both are on one LAN: another LAN with the same numbers has other machines. That is saved, for a power cut that only the standby
// survives. It is tested again at each start, since the standby may have been moved.
type arming struct {
	dir    string
	phones Phones
	asker  *onlink.Asker
	// saving lets one save run at a time.
	saving sync.Mutex

	mu sync.Mutex
	// Each is a gateway's key, or zero. keyed and proved are of this run.
	armed, keyed, proved wire.Key
	failure              error
}

func newArming(dir string, phones Phones) *arming {
	a := &arming{dir: dir, phones: phones, asker: onlink.NewAsker(func() {})}
	if saved, err := os.ReadFile(filepath.Join(dir, armedFile)); err == nil && dir != "" {
		copy(a.armed[:], saved)
	}
	return a
}

// check reports whether this standby is armed. Silence disarms it only while the gateway says that it is on its LAN.
func (a *arming) check(m members, found lan, gatewayLeads bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	gateway, was := m.gateway.Key, a.armed
	var guesses []onlink.Guess
	if a.proved != gateway && gatewayLeads && found.obstacle == "" {
		b := found.berths[0]
		guesses = []onlink.Guess{{Gateway: gateway, Self: m.self.Addr, GatewayAddr: m.gateway.Addr, Hosts: single(b.Own.Addr()), Link: b.Own.Index, From: b.Own.Addr()}}
		if !m.gateway.Routing(b.Own.Addr()) { // the gateway routes only a part of the LAN
			guesses[0].Hosts = single(b.Shared.Next())
		}
	}
	for _, verdict := range a.asker.Test(guesses) {
		switch verdict {
		case onlink.Proved:
			a.proved = gateway
		case onlink.Unproved:
			a.armed = wire.Key{}
		case onlink.Pending:
		}
	}
	if a.proved == gateway && a.keyed == gateway {
		a.armed = gateway
	}
	if a.armed != was {
		go a.save()
	}
	return a.armed == gateway
}

func (a *arming) wantsKeys(gateway wire.Key) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.keyed != gateway
}

// keyBinding ties sealed keys to one pair.
func keyBinding(gateway, standby wire.Key) []byte {
	return slices.Concat([]byte("qmesh/phone-keys/1"), gateway[:], standby[:])
}

// sealKeys encrypts a gateway's keys to its standby. It returns nil if the standby's key in the log is no usable one.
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
	text, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), keyBinding(m.gateway.Key, m.self.Key), sealed)
	if err != nil {
		return
	}
	keys, err := store.ParseKeys(string(text))
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && a.keyed != m.gateway.Key {
		a.keyed = m.gateway.Key
		a.phones.AddGatewayKeys(keys)
		go a.save()
	}
}

// save writes what holds when its turn comes. Nothing waits for it, since the disk may hang.
func (a *arming) save() {
	if a.dir == "" {
		return
	}
	a.saving.Lock()
	defer a.saving.Unlock()
	a.mu.Lock()
	armed := a.armed
	a.mu.Unlock()
	former := a.phones.GatewayKeys()[1:]
	saved, err := store.LoadFormerKeys(a.dir)
	if len(saved) < len(former) {
		err = store.SaveFormerKeys(a.dir, former)
	}
	if err == nil {
		err = store.WriteFile(filepath.Join(a.dir, armedFile), armed[:])
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = err
}

func (a *arming) unsaved() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.failure
}
