package signer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
)

// A world is some admins, and an ideal set of vouchers at its mesh.
type world struct {
	destroyed bool // the admins pass --vouchers-destroyed
	vouches   bool // the admins pass --never-saved whenever that helps, even if it is false
	sparing   int  // admins 1 to this have keys at agents
	oldAgents bool // which know no notices
	// unheard holds the old vouchers that were silent in the roll call.
	unheard []wire.Key
	testing.TB
	org     *chaintest.Org
	mesh    *chain.Ledger
	records map[int]*signer.Record
	rand    *rand.ChaCha8
	// stalled stops the vouchers from sealing anything but a reseat.
	stalled bool
	// The admins' clock moves by tick at each command.
	now, tick int64
	held      error // by the last round of signing
}

func newWorld(t testing.TB, admins, k int) *world { return newWorldIn(t, 0, admins, k) }

func newWorldIn(t testing.TB, format uint64, admins, k int) *world {
	org := chaintest.New(chaintest.Spec{Format: format, Admins: admins, K: k, Devices: chaintest.Clinics(4, 4), Cheap: true})
	return &world{TB: t, org: org, mesh: org.Ledger(), records: map[int]*signer.Record{}, tick: 1, rand: rand.NewChaCha8([32]byte{})}
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) key(admin int) wire.Signer { return w.org.Signer(fmt.Sprint("admin", admin)) }

func (w *world) begin(admin int, at *chain.Ledger) *signer.Session {
	if w.records[admin] == nil {
		w.records[admin] = &signer.Record{}
	}
	wrap := func(_ wire.Scope, s secret.Secret, _ []wire.Key) (secret.Envelope, error) {
		return secret.Envelope{Commitment: s.Commitment()}, nil
	}
	w.now += w.tick
	return signer.Admin{Now: time.UnixMilli(1e6 + w.now), Key: w.key(admin), Record: w.records[admin], Rand: w.rand, Wrap: wrap, VouchersDestroyed: w.destroyed, Unheard: w.unheard, Sparing: admin <= w.sparing, OldAgent: w.oldAgents}.Begin(at)
}

// finish signs, hands the result to a device, and returns what held the admin up.
func (w *world) finish(s *signer.Session, at *chain.Ledger, o signer.Options) error {
	w.Helper()
	if w.vouches && !o.Unattended {
		s.NeverSaved(signer.Doubted(s.Doubts())...)
	}
	r, err := s.Sign(o)
	w.must(err)
	if !r.Bundle.Empty() {
		_, err = at.Add(r.Bundle)
		w.must(err)
	}
	w.seal()
	w.held = r.Held
	return r.Held
}

func (w *world) seal() {
	for _, n := range slices.Backward(w.mesh.Nodes()) {
		if ballot, _ := w.mesh.Ballot(n); w.mesh.MayEcho(n) && (!w.stalled || n.Header.Reseat) {
			_, err := w.mesh.Add(chain.Bundle{Seals: []chain.Certificate{*w.org.Certify(chain.Commit, w.mesh.Node(ballot.Target.Hash))}})
			w.must(err)
			w.seal()
			return
		}
	}
}

// sync exchanges all that some devices and the mesh hold.
func (w *world) sync(sites ...*chain.Ledger) {
	for _, site := range sites {
		pull(w.mesh, site)
	}
	w.seal()
	for _, site := range sites {
		pull(site, w.mesh)
	}
}

// pull ignores refusals, which between honest devices only mean "held" or "passed by".
func pull(to, from *chain.Ledger) {
	for range 4 {
		_, _ = to.Add(from.Answer(to.Want(), 1<<24))
	}
	_, _ = to.Add(from.Pending())
}

func (w *world) tryPropose(admin int, at *chain.Ledger, p signer.Proposal) (id string, held error) {
	w.Helper()
	s := w.begin(admin, at)
	item, err := s.Prepare(p)
	if errors.Is(err, roster.ErrOldFormat) && at.Roster().CheckFormat(&p.Change) == nil { // this is the log's history, or what waits at an upgrade
		item, err = s.PrepareAsBefore(p.Change)
	}
	w.must(err)
	w.must(s.Approve(item))
	return item.ID, w.finish(s, at, signer.Options{})
}

func (w *world) propose(admin int, at *chain.Ledger, c roster.Change) string {
	w.Helper()
	id, held := w.tryPropose(admin, at, signer.Proposal{Change: c})
	w.must(held)
	return id
}

// tryApprove approves the item with an id, or with "" all that "approve --all" would.
func (w *world) tryApprove(admin int, at *chain.Ledger, id string) error {
	w.Helper()
	s := w.begin(admin, at)
	items, _ := s.Routine()
	if id != "" {
		items = slices.DeleteFunc(s.Survey().Waiting, func(item signer.Item) bool { return item.ID != id })
	}
	for _, item := range items {
		w.must(s.Approve(item))
	}
	return w.finish(s, at, signer.Options{})
}

func (w *world) approve(at *chain.Ledger, id string, admins ...int) {
	w.Helper()
	for _, admin := range admins {
		w.must(w.tryApprove(admin, at, id))
	}
}

func (w *world) item(id string) signer.Item {
	w.Helper()
	sit := signer.Survey(w.mesh)
	waiting := append(sit.Waiting, sit.Abandoned...)
	i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.ID == id })
	if i < 0 {
		w.Fatalf("%s is not among %+v", id, waiting)
	}
	return waiting[i]
}

func (w *world) reject(id string, admins ...int) {
	w.Helper()
	for _, admin := range admins {
		s := w.begin(admin, w.mesh)
		if s.Reject(w.item(id)); w.vouches && w.item(id).KeepsItsPlace() {
			s.NeverSaved(w.item(id))
		}
		_ = w.finish(s, w.mesh, signer.Options{})
	}
}

func (w *world) add(name string) roster.Change {
	return roster.Change{Add: []roster.Member{chaintest.Device{Name: name, Networks: []string{"clinic-1"}}.Member(0)}}
}

func (w *world) remove(name string) roster.Change {
	return roster.Change{Remove: []wire.Key{w.org.Key(name)}}
}

func (w *world) has(name string) bool {
	_, ok := w.mesh.Roster().ByName(name)
	return ok
}

// expect checks that devices are members, or with a leading "-" are not, and that nobody is blamed.
func (w *world) expect(names ...string) {
	w.Helper()
	for _, name := range names {
		if (name[0] == '-' && w.has(name[1:])) || (name[0] != '-' && !w.has(name)) {
			w.Fatalf("want %s\n%s", name, w)
		}
	}
	if w.mesh.Frozen() {
		w.Fatalf("frozen: %s", w.mesh.Proofs()[0].Offence())
	}
}

// String draws the entries that wait at the mesh.
func (w *world) String() string {
	shorts := func(ids []wire.Hash) (s []string) {
		for _, id := range ids {
			s = append(s, id.Short()[:4])
		}
		return s
	}
	text := fmt.Sprintf("head %v, last held by: %v", w.mesh.Head().Header.Slot, w.held)
	for _, n := range w.mesh.Nodes() {
		var voters []string
		for _, v := range n.Votes {
			voters = append(voters, strings.TrimPrefix(signer.AdminName(n.Judges(), v.Admin), "admin"))
		}
		h := n.Header
		text += fmt.Sprintf("\n%.4s %v on %v saved=%v live=%v votes%v changes%v drops%v lists%v",
			n.Hash, h.Slot, h.ParentSlot, n.Saved, n.Roster != nil, voters, shorts(n.IDs), shorts(h.Drops), shorts(h.Lists))
	}
	return text
}

// split has each group of admins back its own addition, d0, d1 and so on, apart from the others.
func (w *world) split(groups ...[]int) (ids []string) {
	var sites []*chain.Ledger
	for i, group := range groups {
		site := w.mesh.Clone()
		ids, sites = append(ids, w.propose(group[0], site, w.add(fmt.Sprint("d", i)))), append(sites, site)
		w.approve(site, ids[i], group[1:]...)
	}
	w.sync(sites...)
	return ids
}
