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

// A whereabouts says whether a member of a pair is on the pair's LAN. Another LAN with the same numbers has other machines.
type whereabouts string

const (
	unpaired whereabouts = ""
	home     whereabouts = "home\n"
	away     whereabouts = "away\n"

	whereaboutsFile = "pair"
)

// SaveHome records an operator's word that the machine with a state directory is on its pair's LAN. A daemon reads that when it starts.
func SaveHome(dir string) error {
	name := filepath.Join(dir, whereaboutsFile)
	defer store.ShareOwner(dir, name)
	return store.WriteFile(name, []byte(home))
}

// arming decides whether a member of a pair may carry anything, which it may only at home. The gateway that the pair began with
// starts there. Any other member is away until the leader has proved that both are on one LAN, and a standby also needs the phones' keys.
// The verdict outlasts a power cut and a promotion. It is tested again after each start and each loss of the link, since the machine may have been moved.
type arming struct {
	dir    string
	phones Phones
	asker  prover
	// saving lets one save run at a time.
	saving sync.Mutex

	mu    sync.Mutex
	where whereabouts
	// keyed is the gateway that has given its keys in this run, and proved the partner that has proved the present link.
	keyed, proved wire.Key
	failure       error
}

// A prover is an *onlink.Asker.
type prover interface {
	Test([]onlink.Guess) map[onlink.Guess]onlink.Verdict
	Heard(wire.Key, onlink.Answer)
}

func newArming(dir string, phones Phones) *arming {
	a := &arming{dir: dir, phones: phones, asker: onlink.NewAsker(func() {})}
	if saved, err := os.ReadFile(filepath.Join(dir, whereaboutsFile)); err == nil && dir != "" {
		a.where = whereabouts(saved)
	}
	return a
}

// verdict also reports whether the present link has been proved.
func (a *arming) verdict() (where whereabouts, proved bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.where, a.proved != wire.Key{}
}

func (a *arming) astray() bool {
	where, _ := a.verdict()
	return where != home && where != unpaired
}

// leave is for a member that is in no pair.
func (a *arming) leave() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.asker.Test(nil)
	a.proved = wire.Key{}
	a.move(unpaired)
}

func (a *arming) move(to whereabouts) {
	if a.where != to {
		a.where = to
		go a.save()
	}
}

// check asks for a proof while the partner leads, and so is on the LAN. Only then does silence count.
func (a *arming) check(m members, found lan, partnerLeads bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.where == unpaired && m.founder {
		a.move(home)
	} else if a.where == unpaired {
		a.move(away)
	}
	var guesses []onlink.Guess
	if found.obstacle != "" {
		a.proved = wire.Key{}
	} else if m.partner != nil && partnerLeads && a.proved != m.partner.Key {
		guesses = append(guesses, guess(m, found.berths[0]))
	}
	for g, verdict := range a.asker.Test(guesses) {
		switch verdict {
		case onlink.Proved:
			a.proved = g.Gateway
		case onlink.Unproved:
			a.move(away)
		case onlink.Pending:
		}
	}
	if keyed := m.self == m.gateway || a.keyed == m.gateway.Key; keyed && m.partner != nil && a.proved == m.partner.Key {
		a.move(home)
	}
}

func guess(m members, b Berth) onlink.Guess {
	g := onlink.Guess{Gateway: m.partner.Key, Self: m.self.Addr, GatewayAddr: m.partner.Addr, Hosts: single(b.Own.Addr()), Link: b.Own.Index, From: b.Own.Addr()}
	if !m.gateway.Routing(b.Own.Addr()) { // the gateway routes only a part of the LAN
		g.Hosts = single(b.Shared.Next())
	}
	return g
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
	where := a.where
	a.mu.Unlock()
	former := a.phones.GatewayKeys()[1:]
	saved, err := store.LoadFormerKeys(a.dir)
	if len(saved) < len(former) {
		err = store.SaveFormerKeys(a.dir, former)
	}
	if err == nil {
		err = store.WriteFile(filepath.Join(a.dir, whereaboutsFile), []byte(where))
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
