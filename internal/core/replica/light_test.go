package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

// A tieredSite has a gateway and a border, which both link to a hub elsewhere, a laptop that follows the gateway, and one in the tier below.
type tieredSite struct {
	*mesh
	hub, gateway, border, upper, lower *device
}

func newTieredSite(t *testing.T, changes ...func(*chaintest.Org) roster.Change) *tieredSite {
	m := newMeshIn(t, chain.CertificateFormat, 4, 8)
	for _, change := range changes {
		m.org.Append(change(m.org))
	}
	m.patient = true
	s := &tieredSite{m, m.start(gateway(2)), m.start(gateway(1)), m.start(laptop(1, 1)), m.start(laptop(1, 2)), m.start(laptop(1, 3))}
	m.link(s.gateway, s.hub)
	s.place(s.border, 0, false, s.gateway, s.hub)
	s.place(s.upper, 0, true, s.gateway, s.border)
	s.place(s.lower, 1, true, s.upper)
	s.awaitLight()
	return s
}

func (s *tieredSite) place(d *device, tier int, inner bool, sources ...*device) {
	around := lease.Surroundings{Tier: tier, Inner: inner, Nearby: []wire.Key{s.gateway.key, s.border.key, s.upper.key, s.lower.key}}
	slices.SortFunc(around.Nearby, wire.Key.Compare)
	for _, source := range sources {
		around.Sources = append(around.Sources, source.key)
	}
	around.Above = around.Sources[:1]
	d.Survey(d.time(), around)
	s.link(d, sources...)
}

func (s *tieredSite) awaitLight() {
	s.Helper()
	s.await("the inner laptops are light", 5*time.Minute, func() bool { return s.upper.Light() && s.lower.Light() })
	if s.run(5*time.Second, nil); s.border.Light() {
		s.Fatal("the border is light")
	}
}

func (s *tieredSite) proposal(name string) *chain.Node {
	return chaintest.Child(s.org.Head, s.org.Add(newcomer(name)))
}

func holds(n *chain.Node) func(*device) bool {
	return func(d *device) bool { return d.Ledger().Node(n.Hash) != nil }
}

func (d *device) attend() bool {
	defer d.drain()
	return d.Attend(d.time())
}

func TestARemovalReachesALightDeviceInTwoPushesHoweverSlowTheAdminsAre(t *testing.T) {
	s, stolen := newTieredSite(t), laptop(3, 1)
	heard, syncs := map[replica.Kind]int{}, len(s.lower.syncs)
	s.tamper = func(_, to *device, body []byte) []byte {
		if to == s.lower {
			heard[kindOf(body)]++
		}
		return body
	}
	n := chaintest.Child(s.org.Head, s.removal(stolen, s.hub.key))
	for signed, admin := range s.org.Quorum(n) {
		if r, _ := s.lower.Ledger().Removal(s.org.Key(stolen)); len(r.Signers) != signed/4*4 || holds(n)(s.lower) {
			t.Fatalf("of %d signatures it holds %d, or it holds the proposal", signed, len(r.Signers))
		}
		s.hub.take(s.org.VoteAndOrder(n, admin))
		s.run(5*time.Minute, nil)
	}
	if !s.lower.view.IsBarred(s.org.Key(stolen)) || !holds(n)(s.border) {
		t.Fatal("the light device lacks the order, or the border the entry")
	}
	s.hub.take(chain.Bundle{Seals: []chain.Certificate{*s.org.Accept(n).Seal}})
	s.await("the entry is pushed", 5*hop, s.lower.atHead)
	s.await("and its secret", 100*hop, every(usesSecretFor(stolen), s.lower))
	s.run(time.Minute, nil)
	if syncs = len(s.lower.syncs) - syncs; heard[replica.KindPush] != 2 || heard[replica.KindSummary]+heard[replica.KindAnswer] > 0 || syncs > 3 {
		t.Errorf("it heard %v, by kind, and synced %d times", heard, syncs)
	}
}

// The order will bring that list.
func TestALightDeviceIsNotSentAListOfHundredsAhead(t *testing.T) {
	s := newTieredSite(t)
	keys, _ := s.crowd()
	n := chaintest.Child(s.org.Head, s.org.Change(roster.Change{Remove: keys[:300]}))
	clear(s.lower.received)
	s.hub.take(s.org.VoteAndOrder(n, s.org.Quorum(n)[:4]...))
	if s.run(time.Minute, nil); !holds(n)(s.border) || s.lower.received[replica.KindPush]+s.lower.received[replica.KindAnswer] > 0 {
		t.Errorf("the border lacks the entry, or the light device heard %v", s.lower.received)
	}
}

func TestAnAdminAtALightDeviceSeesWhatWaits(t *testing.T) {
	for _, withholding := range []bool{false, true} {
		s := newTieredSite(t)
		s.tamper = func(from, _ *device, body []byte) []byte {
			if withholding && from == s.gateway {
				return nil
			}
			return body
		}
		n := s.proposal("new")
		s.hub.take(records(s.org.Vote(n.Entry, s.org.Admins[0])))
		if s.run(5*time.Minute, nil); holds(n)(s.upper) || s.lower.attend() {
			t.Fatal("a light device holds the proposal, or says that it does")
		}
		if s.await("it is level", 10*hop, s.lower.attend); !holds(n)(s.lower) {
			t.Fatal("it lacks the proposal")
		}
		if withholding {
			continue
		}
		s.hub.take(records(s.org.Vote(n.Entry, s.org.Admins[1])))
		s.await("later votes are pushed", 5*hop, func() bool { return len(s.lower.Ledger().Node(n.Hash).Votes) == 2 })
		s.awaitLight()
	}
}

func TestALightDeviceThatNobodyFullAnswersSaysSo(t *testing.T) {
	s := newTieredSite(t)
	s.gateway.crash()
	s.border.crash()
	s.lower.attend()
	if s.run(time.Minute, nil); !s.lower.attend() || !s.lower.Waking() || !s.upper.Waking() {
		t.Fatal("it keeps commands waiting, or takes itself to hold all that waits")
	}
	s.gateway.boot()
	s.link(s.upper, s.gateway)
	s.await("it is full", time.Second, func() bool { return !s.lower.Waking() })
}

func TestAChangeThatIsSavedAtALightDeviceOutlastsItsIsolationAndARestart(t *testing.T) {
	s := newTieredSite(t)
	s.tamper = func(from, _ *device, body []byte) []byte {
		if from == s.upper && kindOf(body) != replica.KindDigest {
			return nil
		}
		return body
	}
	n := s.proposal("new")
	s.lower.take(records(s.org.Vote(n.Entry, s.org.Quorum(n)...)))
	s.run(time.Hour, nil)
	s.lower.crash()
	s.upper.crash()
	s.upper.boot()
	s.place(s.upper, 0, true, s.gateway, s.border)
	if s.run(time.Hour, nil); s.upper.Light() || holds(n)(s.gateway) {
		t.Fatal("the only holder has become light, or is not the only one")
	}
	s.tamper = nil
	s.await("it reaches the hub", 10*time.Minute, every(holds(n), s.hub))
}

func TestADoubleVoteAtALightDeviceIsFound(t *testing.T) {
	s := newTieredSite(t)
	s.hub.take(records(s.org.Vote(s.proposal("one").Entry, s.org.Admins[0])))
	s.run(time.Minute, nil)
	s.upper.take(records(s.org.Vote(s.proposal("other").Entry, s.org.Admins[0])))
	s.await("all are frozen", time.Second, every(func(d *device) bool { return d.view.Frozen }, s.devices...))
}

func TestALightDeviceThatBecomesTheOnlyWayOutCarriesProposalsBothWays(t *testing.T) {
	s := newTieredSite(t)
	s.unlink(s.hub, s.gateway)
	s.unlink(s.hub, s.border)
	in, out := s.proposal("in"), s.proposal("out")
	s.hub.take(records(s.org.Vote(in.Entry, s.org.Admins[0])))
	s.gateway.take(records(s.org.Vote(out.Entry, s.org.Admins[1])))
	s.run(time.Minute, nil)
	s.link(s.lower, s.hub)
	s.await("they cross", 3*replica.DigestEvery, func() bool { return holds(in)(s.gateway) && holds(out)(s.hub) })
}

func TestALoneDeviceIsLightWhileItHasOneLink(t *testing.T) {
	m := newMesh(t, 3, 4)
	near, far, lone := m.start(gateway(1)), m.start(gateway(2)), m.start(laptop(3, 1))
	lone.Survey(lone.time(), lease.Surroundings{Sources: []wire.Key{near.key, far.key}})
	m.link(lone, near)
	m.await("it is light", 5*hop, lone.Light)
	n := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	m.run(time.Second, nil)
	near.take(records(m.org.Vote(n.Entry, m.org.Admins[0])))
	if m.run(time.Minute, every(holds(n), lone)) {
		t.Fatal("it was sent a proposal")
	}
	m.link(lone, far)
	m.await("it carries the proposal between two hubs", time.Second, every(holds(n), far))
}

func TestALightDeviceHoldsEverySignatureAgainstASuspendedKey(t *testing.T) {
	s := newTieredSite(t, func(o *chaintest.Org) roster.Change {
		return o.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic-1"}, Tags: []string{"phone"}})
	}, func(o *chaintest.Org) roster.Change {
		return o.Change(roster.Change{Quarantine: &roster.Quarantine{Signatures: 1, Most: 1, Tags: []string{"phone"}}})
	})
	phone := s.org.Key("phone")
	for i, patience := range []time.Duration{time.Second, time.Second, 3 * replica.DigestEvery} {
		if i == 2 { // that one must come by repair
			s.tamper = func(_, _ *device, body []byte) []byte {
				if kindOf(body) == replica.KindPush {
					return nil
				}
				return body
			}
		}
		s.gateway.take(chain.Bundle{Orders: []chain.Order{s.org.Order([]wire.Key{phone}, s.org.Admins[i])}})
		s.await("the signature arrives", patience, func() bool {
			r, _ := s.lower.Ledger().Removal(phone)
			return len(r.Signers) == i+1 && s.lower.view.IsSuspended(phone) && s.lower.Light()
		})
	}
}

func TestLightDevicesSealTheReseatThatNamesThem(t *testing.T) {
	s := newTieredSite(t)
	change := s.org.Change(roster.Change{AddVouchers: []wire.Key{s.upper.key, s.lower.key}, DropVouchers: s.org.Head.Roster.Authority().Vouchers})
	motion := s.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, chain.Body{Changes: []roster.Change{change}})
	s.hub.save(motion)
	s.hub.save(motion.Confirmation())
	s.await("it is accepted", 5*time.Second, every((*device).atHead, s.upper, s.lower))
}

func TestOthersVotesShareTheNextSync(t *testing.T) {
	s := newTieredSite(t)
	n, syncs := s.proposal("new"), len(s.border.syncs)
	for _, admin := range s.org.Quorum(n) {
		if len(s.border.syncs) != syncs {
			t.Fatal("it synced a vote that decides nothing")
		}
		s.hub.take(records(s.org.Vote(n.Entry, admin)))
		s.run(2*time.Second, nil)
	}
	s.border.crash()
	if s.border.boot(); !s.border.Ledger().Node(n.Hash).Saved {
		t.Error("it did not sync the quorum")
	}
}

func TestARemovalThatComesOnlyInASealedEntryIsSyncedAtOnce(t *testing.T) {
	s, stolen := newTieredSite(t), laptop(3, 1)
	s.tamper = func(_, _ *device, body []byte) []byte {
		if kindOf(body) == replica.KindUrgent || aboutTheSecret(body) {
			return nil
		}
		return body
	}
	s.gateway.take(records(s.org.Append(s.removal(stolen, s.gateway.key))))
	s.await("it is on the disk", 500*hop, func() bool { return s.lower.Stats().Durable == 1 })
}

func TestALoneDeviceWantsAllItsHubsUntilEnoughHoldWhatWasSignedAtIt(t *testing.T) {
	m := newMesh(t, 7, 4)
	hubs := []*device{m.start(gateway(1)), m.start(gateway(2)), m.start(gateway(3))}
	lone, around := m.start(laptop(4, 1)), lease.Surroundings{Sources: []wire.Key{hubs[0].key, hubs[1].key, hubs[2].key}}
	attendedAfterARestart := func() bool {
		lone.crash()
		lone.boot()
		lone.Survey(lone.time(), around)
		m.run(time.Second, nil)
		return lone.view.Attended
	}
	lone.Survey(lone.time(), around)
	lone.take(chain.Bundle{Orders: []chain.Order{m.org.Order([]wire.Key{m.org.Key(laptop(5, 1))}, m.org.Admins[0])}})
	if m.run(time.Hour, nil); !lone.view.Attended || !attendedAfterARestart() {
		t.Fatal("a wait or a restart made it forget a signature that no hub holds")
	}
	for _, hub := range hubs {
		if !lone.view.Attended {
			t.Fatal("it counts on too few hubs")
		}
		m.link(lone, hub)
		m.run(3*replica.DigestEvery, nil)
	}
	if lone.view.Attended {
		t.Fatal("three hubs hold the signature, and it still wants them all")
	}
	if m.run(time.Hour, nil); attendedAfterARestart() {
		t.Error("it wants them all again after a restart")
	}
}

func TestALoneDeviceWantsAllItsHubsWhileItsOwnReportIsOpen(t *testing.T) {
	m := newMesh(t, 3, 4)
	hub, reporter, other := m.start(gateway(1)), m.start(laptop(2, 1)), m.start(laptop(2, 2))
	reporter.mustReport(laptop(3, 1))
	m.run(time.Second, nil)
	reporter.crash()
	reporter.boot()
	for _, lone := range []*device{reporter, other} {
		lone.Survey(lone.time(), lease.Surroundings{Sources: []wire.Key{hub.key}})
		m.link(lone, hub)
	}
	if m.run(time.Hour, nil); !reporter.view.Attended || other.view.Attended {
		t.Fatal("the reporter counts on one hub, or another device does not")
	}
	hub.take(m.order(laptop(3, 1)))
	m.await("the removal ends that", time.Minute, func() bool { return !reporter.view.Attended })
}
