package pair

import (
	"cmp"
	"crypto/ecdh"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/host/onlink"
	"qmesh/internal/device/tunnel/envelope"
)

// lookEvery is how often a member notes its landmarks, or asks for them.
const lookEvery = time.Second

// introduceFor is how long after its last answer the partner is told of a machine.
const introduceFor = time.Minute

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
	custody custody
	habits  habits
	// dialled are the keys that the log says the phones may dial, and dialsKnown is true if it can say so of every phone.
	dialled    []wire.TunnelKey
	dialsKnown bool
	// dropped are former keys that the disk is to hold no more.
	dropped []*ecdh.PrivateKey
	// links are those that the machine has now. recognised is true while they show it to be at home.
	links      []link
	recognised bool
	// onlyPhones is true while the phones' LAN is home's, and nothing answers on the routed ones.
	onlyPhones bool
	looked     time.Duration
	// untold have just answered, and the partner has yet to hear of them. introduced are those that it has told of.
	untold, introduced Landmarks
	// keyed is the partner that has given its keys in this run, and proved the partner that has proved the present links.
	keyed, proved wire.Key
}

// A link is known once a landmark or the partner has answered there, since the machine woke or got that link.
type link struct {
	Assigned
	since time.Duration
	known bool
}

// A prover is an *onlink.Asker.
type prover interface {
	Test([]onlink.Guess) map[onlink.Guess]onlink.Verdict
	Heard(wire.Key, onlink.Answer)
}

func newArming(dir string, phones Phones, arp Neighbourhood) *arming {
	a := &arming{dir: dir, phones: phones, arp: arp, asker: onlink.NewAsker(func() {}), place: loadPlace(dir), untold: Landmarks{}, introduced: Landmarks{}}
	a.custody, a.habits, a.saver = loadMap[custody](dir, custodyFile), loadMap[habits](dir, habitsFile), store.NewSaver(a.save)
	a.recognised = len(a.landmarks) == 0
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

// knowsOnlyPhones reports whether a member that is astray may lead all the same. The phones' keys keep their packets from any other clinic.
func (a *arming) knowsOnlyPhones() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.where == home && a.onlyPhones
}

func (a *arming) astray(m members) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch a.where {
	case unpaired, lone:
		return a.where.among(m) == away
	case home:
		return !a.recognised
	default:
		return true
	}
}

// among returns where a machine is once it has taken its seat, if it has one.
func (w whereabouts) among(m members) whereabouts {
	switch {
	case m.self == nil, w != unpaired && w != lone:
		return w
	case m.founder, w == lone && m.self == m.gateway:
		return home
	}
	return away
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
}

// doubt follows anything that may have been a move. It waits for the first answers, so that as a rule a machine at home goes on carrying.
func (a *arming) doubt(present []Assigned, woke bool, now time.Duration) {
	before := a.links
	a.links, a.proved = nil, wire.Key{}
	for _, assigned := range present {
		l := link{Assigned: assigned, since: now}
		if i := slices.IndexFunc(before, func(old link) bool { return old.Assigned == assigned }); i >= 0 && !woke {
			l = before[i]
		}
		a.links = append(a.links, l)
	}
	a.callLandmarks()
	a.arp.Await()
}

func (a *arming) callLandmarks() {
	for _, l := range a.links {
		if !l.known {
			a.arp.Ask(l.Assigned, slices.Collect(maps.Keys(a.landmarks.in(l.Prefix))))
		}
	}
}

// recognise reports whether some link is home's, and none has only strangers. One whose machines are all off says nothing.
// Beside a link with a shared address and landmarks, nor does one without, which may be a bridge that travels with the machine.
// An unrouted one counts only where no routed one has landmarks.
func (a *arming) recognise(found lan, now time.Duration) bool {
	routed := func(l link) bool { return !slices.Contains(found.unrouted, l.Assigned) }
	routedTell := slices.ContainsFunc(a.links, func(l link) bool { return routed(l) && len(a.landmarks.in(l.Prefix)) > 0 })
	tells := func(l link) bool { return routed(l) || !routedTell }
	shared := func(l link) bool {
		return tells(l) && slices.ContainsFunc(found.berths, func(b Berth) bool { return b.Own == l.Assigned }) && len(a.landmarks.in(l.Prefix)) > 0
	}
	known, strange, anyCounts := false, false, !slices.ContainsFunc(a.links, shared)
	for i := range a.links {
		l := &a.links[i]
		landmarks, heard := a.landmarks.in(l.Prefix), Landmarks{}
		if !l.known && len(landmarks) > 0 {
			heard = a.arp.Heard(l.Assigned, now-l.since)
			l.known = landmarks.among(heard)
		}
		if anyCounts && tells(*l) || shared(*l) {
			known, strange = known || l.known, strange || !l.known && len(heard) > 0
		}
	}
	a.onlyPhones = !known && !strange && routedTell && slices.ContainsFunc(a.links, func(l link) bool { return l.known && !routed(l) })
	return known && !strange || len(a.landmarks) == 0 // with none, the saved verdict is all that there is
}

// check brings the verdict up to date. woke says that the daemon has started, or has stood still.
func (a *arming) check(m members, found lan, partnerProves, woke bool, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.move(a.where.among(m))
	if woke || !slices.EqualFunc(a.links, found.links, func(l link, present Assigned) bool { return l.Assigned == present }) {
		a.doubt(found.links, woke, now)
	}
	a.seekProof(m, found, partnerProves)
	a.recognised = a.recognise(found, now)
	if now-a.looked >= lookEvery {
		a.looked = now
		a.callLandmarks()
		a.learn(m, now)
	}
}

// seekProof asks on each LAN while the partner leads, and so is there. Only then does silence count.
func (a *arming) seekProof(m members, found lan, partnerProves bool) {
	var guesses []onlink.Guess
	if found.obstacle == "" && m.partner != nil && partnerProves {
		for _, b := range found.routedBerths(m.gateway) {
			if a.proved != m.partner.Key || !a.linkAt(b.Own.Index, b.Own.Addr()).known {
				guesses = append(guesses, guess(m, b))
			}
		}
	}
	unproved := 0
	for g, verdict := range a.asker.Test(guesses) {
		switch verdict {
		case onlink.Proved:
			a.proved, a.linkAt(g.Link, g.From).known = g.Gateway, true
		case onlink.Unproved:
			unproved++
		case onlink.Pending:
		}
	}
	keyed := a.where == home || m.self == m.gateway || a.keyed == m.gateway.Key
	switch {
	case unproved == len(lists.Filter(m.gateway.Shared, m.gateway.Routing)): // with fewer, the partner may be on just the LANs that this machine has lost
		a.move(away)
	case keyed && m.partner != nil && a.proved == m.partner.Key:
		a.move(home)
	}
}

// linkAt returns a present link.
func (a *arming) linkAt(index int, own netip.Addr) *link {
	return &a.links[slices.IndexFunc(a.links, func(l link) bool { return l.Index == index && l.Addr() == own })]
}

// homeLinks returns those on which any machine that answers is a landmark.
func (a *arming) homeLinks() []link {
	if a.where != home || !a.recognised {
		return nil
	}
	return lists.Filter(a.links, func(l link) bool { return l.known || len(a.landmarks.in(l.Prefix)) == 0 })
}

// learn notes the machines that have answered. The rest of the ARP table may be left from another LAN, and is asked.
// So are those that the partner has heard, since an idle member talks to nobody else.
func (a *arming) learn(m members, now time.Duration) {
	defer clear(a.introduced)
	clear(a.untold)
	for _, l := range a.homeLinks() {
		heard := a.arp.Heard(l.Assigned, now-l.since).without(m.gateway.Shared)
		if next := a.landmarks.with(l.Prefix, heard); !maps.Equal(next, a.landmarks) {
			a.landmarks = next
			a.saver.Save()
		}
		a.arp.Ask(l.Assigned, a.landmarks.lacks(l.Prefix, a.arp.Heard(l.Assigned, ever).without(m.gateway.Shared)))
		a.arp.Ask(l.Assigned, a.landmarks.lacks(l.Prefix, a.introduced.without([]netip.Addr{l.Addr()})))
		maps.Copy(a.untold, a.arp.Heard(l.Assigned, introduceFor).without(m.gateway.Shared))
	}
}

// introductions returns as many of the machines that have just answered as a handover holds.
func (a *arming) introductions() Landmarks {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.untold) == 0 {
		return nil
	}
	some := Landmarks{}
	for host, mac := range a.untold {
		if len(some) < envelope.MaxHandedNeighbours {
			some[host] = mac
			delete(a.untold, host)
		}
	}
	return some
}

func (a *arming) meet(introduced Landmarks) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.Copy(a.introduced, introduced)
}

func guess(m members, b Berth) onlink.Guess {
	g := onlink.Guess{Gateway: m.partner.Key, Self: m.self.Addr, GatewayAddr: m.partner.Addr, Hosts: single(b.Own.Addr()), Link: b.Own.Index, From: b.Own.Addr()}
	if !m.gateway.Routing(b.Own.Addr()) { // the gateway routes only a part of the LAN
		g.Hosts = single(b.Shared.Next())
	}
	return g
}

// save writes what holds when its turn comes.
func (a *arming) save() error {
	if a.dir == "" {
		return nil
	}
	a.mu.Lock()
	p, custody, habits, dropped, former := a.place, a.custody, a.habits, a.dropped, a.phones.GatewayKeys()[1:]
	a.mu.Unlock()
	if err := cmp.Or(saveMap(a.dir, custodyFile, custody), saveMap(a.dir, habitsFile, habits)); err != nil {
		return err
	}
	if err := saveKeys(a.dir, former, dropped); err != nil {
		return err
	}
	return p.save(a.dir)
}
