package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/overlay/servers"
	"qmesh/internal/network/timing"
)

const serversLease = 10 * time.Minute

// withServer settles four hubs, a clinic, and a server whose record the first hub holds.
func withServer(t *testing.T) (*world, *device) {
	w := newWorld(t, 1, 1, 1, 1, 70, 1)
	server := w.sites[5][0]
	var problems []error
	if w.roster, problems = w.roster.Apply(roster.Change{DropVouchers: []wire.Key{server.key}, Lease: serversLease}); len(problems) > 0 {
		t.Fatal(problems)
	}
	w.startAll(func(d *device) Surroundings {
		s := w.around(d, firstN(4))
		if d.site == 0 {
			s.Servers = []wire.Key{server.key}
		}
		return s
	})
	return w, server
}

func TestAServerThatOneLaptopCanCallHearsInTime(t *testing.T) {
	for _, healsAfter := range []time.Duration{0, 3 * time.Minute} {
		w, server := withServer(t)
		laptop, healed := w.plain(4), w.Now()+healsAfter
		w.drops = func(from, to *device, _ Send) bool {
			open := w.Now() >= healed && (from == laptop || to == laptop)
			return (from == server || to == server) && !open
		}
		order := w.sites[1][0].sign()
		w.pass(healsAfter)
		w.wantBarred(order, Promise)
		w.wantBarred(w.sites[1][0].sign(), Promise)
	}
}

func TestAServerIsSoughtOnlyWhileItIsSilentAndMayBeLeased(t *testing.T) {
	w, server := withServer(t)
	calls := func(from, to *device, _ Send) bool { return from.site == 4 && to == server }
	w.sites[1][0].sign()
	if n := w.count(time.Minute, calls); n > 0 {
		t.Errorf("the clinic made %d calls to a server that has hubs", n)
	}
	server.off = true
	w.sites[1][0].sign()
	most := int(70 * (serversLease/timing.Pass + 6))
	if n := w.count(serversLease+time.Minute, butForKnocks(calls)); n == 0 || n > most {
		t.Errorf("the clinic made %d calls to a silent server, want 1 to %d", n, most)
	}
	w.sites[1][0].sign()
	if n := w.count(time.Minute, calls); n > 0 {
		t.Errorf("the clinic made %d calls to a server that has lapsed", n)
	}
}

func TestOnlyASourceSetsADeviceSeekingAndOnlyForAFew(t *testing.T) {
	w, server := withServer(t)
	seek := Message{Kind: Seek, Servers: sortedKeys(w.sites[4])}
	server.do(func(now time.Duration) { server.Receive(now, w.plain(4).key, seek) })
	if n := server.servers.Missing(); n > 0 {
		t.Errorf("it seeks %d on a laptop's word", n)
	}
	server.do(func(now time.Duration) { server.Receive(now, server.place.First().Key, seek) })
	if n := server.servers.Missing(); n != servers.MaxSought {
		t.Errorf("it seeks %d on a hub's word, want %d", n, servers.MaxSought)
	}
}

func TestAServerThatOneLaptopCanCallByTCPHearsInTime(t *testing.T) {
	w, server := withServer(t)
	laptop, opened := w.plain(4), false
	w.drops = func(from, to *device, s Send) bool {
		opened = opened || from == laptop && to == server && s.Way >= Wide
		through := opened && (from == laptop || to == laptop)
		return (from == server || to == server) && !through
	}
	w.wantBarred(w.sites[1][0].sign(), Promise)
}

func TestAServerThatItsHubHearsOnlyThroughRelaysIsStillSoughtAfterALease(t *testing.T) {
	w, server := withServer(t)
	hub, laptop := w.sites[0][0], w.plain(4)
	var relaying time.Duration
	w.drops = func(from, to *device, s Send) bool { // the hub can only reply by the way that a message came
		if from == server && to == hub && s.Way == Routed && s.Message.Kind == Ask {
			relaying = w.Now() + rtt
			return false
		}
		return from == server && to == hub || from == hub && to == server && w.Now() > relaying
	}
	w.pass(time.Minute)
	w.wantBarred(w.sites[1][0].sign(), Promise)
	w.pass(serversLease + 2*time.Minute)
	w.drops = func(from, to *device, _ Send) bool {
		return from == server && to != laptop || to == server && from != laptop
	}
	w.wantBarred(w.sites[1][0].sign(), Promise)
}

// No hub knows that the device can be called, and only one laptop can reach it.
func TestADeviceThatIsNoServerHearsOnceItUsesATunnel(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, 1, 1, 1, 1, 5, 1)
	laptop, server := w.plain(4), w.sites[5][0]
	w.drops = func(from, to *device, _ Send) bool {
		return from == server && to != laptop || to == server && from != laptop
	}
	order := w.sites[0][0].sign()
	w.pass(2 * Promise)
	laptop.keepTunnels(server)
	w.wantBarred(order, 5*time.Second)
}

func TestLaptopsThatAreOffDoNotCrowdOutAServer(t *testing.T) {
	t.Parallel()
	const first = 5
	w := newWorld(t, append([]int{1, 1, 1, 1, 5}, slices.Repeat([]int{1}, 2*servers.MaxSought)...)...)
	all := sortedKeys(slices.Concat(w.sites[first:]...))
	server, laptops := w.byKey[all[len(all)-1]], all[:len(all)-1]
	var problems []error
	if w.roster, problems = w.roster.Apply(roster.Change{DropVouchers: all, Lease: serversLease}); len(problems) > 0 {
		t.Fatal(problems)
	}
	w.startAll(func(d *device) Surroundings {
		s := w.around(d, firstN(4))
		if d.site == 0 {
			s.Servers, s.Unadvertised = all, laptops
		}
		return s
	})
	for _, key := range laptops {
		w.byKey[key].off = true
	}
	w.drops = func(from, to *device, _ Send) bool {
		return (from == server || to == server) && from.site != 4 && to.site != 4
	}
	w.wantBarred(w.sites[1][0].sign(), Promise, server)
}

func TestOneLostCheckOfAServerSetsNobodyLooking(t *testing.T) {
	w, server := withServer(t)
	hub, polls := w.sites[0][0], 0
	w.drops = func(from, to *device, s Send) bool {
		if from == hub && to == server && s.Message.Kind == Ask && s.Message.Nonce == 0 && s.Way == Direct {
			polls++
			return polls == 1
		}
		return from == server && to == hub && !s.Message.AnswersPoll() || s.Way == Knock // it has no endpoint, and links elsewhere
	}
	hub.sign()
	if seeks := w.count(timing.IdleCheck, func(_, _ *device, s Send) bool { return s.Message.Kind == Seek }); seeks > 0 || polls == 0 {
		t.Errorf("%d seeks followed %d checks", seeks, polls)
	}
}
