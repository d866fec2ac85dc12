package pair

import (
	"crypto/ecdh"
	"crypto/hpke"
	"maps"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/onlink"
)

// lookEvery is how often a member notes its landmarks, or asks for them.
const lookEvery = time.Second

// arming decides whether a member of a pair may carry anything, which it may only at home. The gateway that the pair began with
// starts there. Any other member is away until the leader has proved that both are on one LAN, and a standby also needs the phones' keys.
//
// The verdict outlasts a power cut and a promotion. But the machine may have been moved at any start, sleep or loss of a link.
// It then carries nothing until the leader has proved its LAN again, or one of its landmarks has answered.
type arming struct {
	dir    string
	phones Phones
	asker  prover
	arp    Neighbourhood
	saver  *store.Saver

	mu sync.Mutex
	place
	// links are those that the machine has had since it woke. recognised is true once they have shown themselves to be home's.
	links      []Assigned
	recognised bool
	looked     time.Duration
	// keyed is the gateway that has given its keys in this run, and proved the partner that has proved the present links.
	keyed, proved wire.Key
}

// A prover is an *onlink.Asker.
type prover interface {
	Test([]onlink.Guess) map[onlink.Guess]onlink.Verdict
	Heard(wire.Key, onlink.Answer)
}

func newArming(dir string, phones Phones, arp Neighbourhood) *arming {
	a := &arming{dir: dir, phones: phones, arp: arp, asker: onlink.NewAsker(func() {}), place: loadPlace(dir)}
	a.saver = store.NewSaver(a.save)
	a.doubt(nil)
	return a
}

// verdict also reports whether the present links have been proved.
func (a *arming) verdict() (where whereabouts, proved bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.where == unpaired, a.where == lone:
		return unpaired, false
	case a.where == home && a.recognised:
		return home, a.proved != wire.Key{}
	}
	return away, false
}

func (a *arming) astray() bool {
	where, _ := a.verdict()
	return where == away
}

// leave is for a member that shares no address. promoted says that it has subnets of its own, and was once a standby.
func (a *arming) leave(promoted bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.asker.Test(nil)
	a.proved = wire.Key{}
	if promoted {
		a.move(lone)
	} else {
		a.move(unpaired)
	}
}

func (a *arming) move(to whereabouts) {
	if a.where != to {
		a.place = place{where: to}
		a.saver.Save()
	}
	a.recognised = to == home
}

// doubt follows anything that may have been a move. A machine with no landmarks has only its saved verdict to go by.
func (a *arming) doubt(links []Assigned) {
	a.links, a.proved, a.looked = links, wire.Key{}, 0
	a.recognised = len(a.landmarks) == 0 || a.landmarks.among(a.arp.Heard(0))
}

// check brings the verdict up to date. woke says that the daemon has started, or has stood still.
func (a *arming) check(m members, found lan, partnerLeads, woke bool, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.where == unpaired && m.founder, a.where == lone && m.self == m.gateway:
		a.move(home)
	case a.where == unpaired, a.where == lone:
		a.move(away)
	}
	if woke || !slices.Equal(found.links, a.links) {
		a.doubt(found.links)
	}
	a.recognised = a.recognised || a.landmarks.among(a.arp.Heard(0))
	a.seekProof(m, found, partnerLeads)
	if now-a.looked >= lookEvery || a.looked == 0 {
		a.looked = now
		a.lookAround(m)
	}
}

// seekProof asks on each LAN while the partner leads, and so is there. Only then does silence count.
func (a *arming) seekProof(m members, found lan, partnerLeads bool) {
	var guesses []onlink.Guess
	if found.obstacle == "" && m.partner != nil && partnerLeads && a.proved != m.partner.Key {
		for _, b := range found.berths {
			guesses = append(guesses, guess(m, b))
		}
	}
	unproved := 0
	for g, verdict := range a.asker.Test(guesses) {
		switch verdict {
		case onlink.Proved:
			a.proved = g.Gateway
		case onlink.Unproved:
			unproved++
		case onlink.Pending:
		}
	}
	keyed := a.where == home || m.self == m.gateway || a.keyed == m.gateway.Key
	switch {
	case unproved == len(m.gateway.Shared): // with fewer, the partner may be on just the LANs that this machine has lost
		a.move(away)
	case keyed && m.partner != nil && a.proved == m.partner.Key:
		a.move(home)
	}
}

// lookAround learns the landmarks at home, and otherwise asks for them.
func (a *arming) lookAround(m members) {
	for _, link := range a.links {
		if a.where == home && a.recognised {
			a.learn(a.arp.Heard(link.Index), m)
			continue
		}
		for host := range a.landmarks {
			if link.Contains(host) {
				a.arp.Ask(link, host)
			}
		}
	}
}

func (a *arming) learn(heard Landmarks, m members) {
	for _, shared := range m.gateway.Shared {
		delete(heard, shared)
	}
	if next := a.landmarks.with(heard); !maps.Equal(next, a.landmarks) {
		a.landmarks = next
		a.saver.Save()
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
		a.saver.Save()
	}
}

// save writes what holds when its turn comes.
func (a *arming) save() error {
	if a.dir == "" {
		return nil
	}
	a.mu.Lock()
	p, former := a.place, a.phones.GatewayKeys()[1:]
	a.mu.Unlock()
	if err := saveKeys(a.dir, former); err != nil {
		return err
	}
	return p.save(a.dir)
}
