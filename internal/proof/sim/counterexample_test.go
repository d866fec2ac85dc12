package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/txtar"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica/liar"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

// A stage plays a script in a world where only liars can talk unless told to:
//
//	entry NAME SLOT PARENT CHANGE... [lists ENTRY...] [reseat] [recall] [denies]: the last drops the listed entries
//	vote ENTRY ADMIN...     they have signed it, whatever their tools would say
//	follow ENTRY ADMIN      the tool, shown that entry and told to approve it, signs
//	refuse ENTRY ADMIN      likewise, and it must not
//	sit ADMIN NODE          they approve all that waits there, and the tool does as it likes
//	show ENTRY NODE...      they import it and its ancestors
//	hear NODE NODE...       the first gets the others' latest votes; A+B swap theirs at once
//	keep NODE...            set their latest votes aside, for: replay NODE FROM
//	seal ENTRY              the network works until the entry is accepted everywhere
//	forget NODE WITNESS     it restarts from genesis, and hears only the liars and the witness
//	regret ADMIN            they withdraw every approval
//	destroy NODE...         or lose ADMIN: they are gone for good
//	restored ADMIN          they may have signed twice, so nobody passes --vouchers-destroyed
//	excused                 it ends at a limit of the design, which is otherwise a failure
//	cheat ADMIN, liar NODE, wild (entries come saved), never CHANGE, expect PROMISE
type stage struct {
	*world
	t       *testing.T
	entries map[string]*chain.Node
	votes   map[wire.Hash][]chain.Vote
	changes map[string]roster.Change
	kept    map[*node][]byte
	expect  Promise
	excused bool
}

func TestCounterexamples(t *testing.T) {
	archive, err := txtar.ParseFile("testdata/counterexamples.txtar")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range archive.Files {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			var trace strings.Builder
			s := &stage{
				world: newWorld(0, &trace), t: t,
				votes: map[wire.Hash][]chain.Vote{}, changes: map[string]roster.Change{}, kept: map[*node][]byte{},
			}
			r := s.play(func() { s.perform(string(file.Data)) })
			if r.Failure == nil && s.expect != "" || r.Failure != nil && r.Failure.Promise != s.expect {
				t.Errorf("expected to break %q, got: %v\n%s", s.expect, r.Failure, &trace)
			}
			if excused := strings.Contains(trace.String(), "excused: "); excused != s.excused {
				t.Errorf("excused from recovering: %v\n%s", excused, &trace)
			}
		})
	}
}

func (s *stage) perform(script string) {
	s.populate(scenario{shape: shape{Admins: 3, Vouchers: 4, Lease: roster.DefaultLease, Format: *format}, Latency: time.Millisecond, Pace: time.Second})
	s.entries = map[string]*chain.Node{"E0": s.past[0]}
	s.wait(time.Second)
	s.do("liar", []string{"v4"})
	for line := range strings.Lines(script) {
		if words := strings.Fields(line); words[0] != "#" {
			s.say("> %s", strings.TrimSpace(line))
			s.do(words[0], words[1:])
			s.wait(20 * time.Millisecond)
		}
	}
	s.calm()
}

// isolate leaves only the liars in reach.
func (s *stage) isolate() {
	s.net.stormy = true
	s.net.pairs(func(a, b *node, _ **link) {
		cut := a.honest() && b.honest()
		s.net.blocked[a.index][b.index], s.net.blocked[b.index][a.index] = cut, cut
	})
	s.net.review()
}

func (s *stage) do(verb string, args []string) {
	switch verb {
	case "entry":
		s.entry(args[0], args[1], s.entries[args[2]], args[3:])
	case "vote":
		for _, name := range args[1:] {
			s.vote(s.admin(name), s.entries[args[0]])
		}
	case "follow", "refuse":
		if signed := s.offer(s.admin(args[1]), s.entries[args[0]]); signed != (verb == "follow") {
			s.t.Errorf("%s signed %s: %v", args[1], args[0], signed)
		}
	case "sit":
		_ = s.admin(args[0]).sit(s.node(args[1]), s.admin(args[0]).approveAll)
	case "show":
		for _, name := range args[1:] {
			s.node(name).take(s.ancestry(s.entries[args[0]]).Encode())
		}
	case "hear":
		if a, b, both := strings.Cut(args[0], "+"); both {
			s.deliver(s.node(a), s.node(b), s.node(b).lastVote)
			s.deliver(s.node(b), s.node(a), s.node(a).lastVote)
		}
		for _, name := range args[1:] {
			s.deliver(s.node(args[0]), s.node(name), s.node(name).lastVote)
		}
	case "keep":
		for _, name := range args {
			s.kept[s.node(name)] = s.node(name).lastVote
		}
	case "replay":
		s.deliver(s.node(args[0]), s.node(args[1]), s.kept[s.node(args[1])])
	case "seal":
		s.do("show", []string{args[0], "v1"})
		s.net.heal()
		if !s.waitFor(sealLimit, func() bool { return s.oracle.head().Hash == s.entries[args[0]].Hash && s.agreed() }) {
			s.fail(Recovers, "%s is not sealed", args[0])
		}
		s.isolate()
	case "forget":
		s.forget(s.node(args[0]), s.node(args[1]))
	case "destroy":
		s.plans.disaster = true
		for _, name := range args {
			s.node(name).destroyed = true
			s.node(name).crash()
		}
	case "lose":
		s.admin(args[0]).gone = true
	case "restored":
		s.admin(args[0]).suspect = true
	case "excused":
		s.excused = true
	case "regret":
		s.admin(args[0]).Record.Approved = nil
	case "cheat":
		s.admin(args[0]).cheat, s.admin(args[0]).suspect = true, true
	case "wild":
		s.Wild = true
		for _, name := range []string{"a", "b", "c"} {
			s.do("cheat", []string{name})
		}
	case "liar":
		n := s.node(args[0])
		n.liar, n.mute = liar.New(s.scope, chaintest.CheapSigner(n.key)), true
		s.Liars++
		s.isolate()
	case "never":
		s.plans.unwanted = append(s.plans.unwanted, new(s.changes[args[0]]).ID())
	case "expect":
		s.expect = Promise(args[0])
	default:
		s.t.Fatalf("no verb %q", verb)
	}
}

func (s *stage) admin(name string) *admin { return s.admins[name[0]-'a'] }

func (s *stage) node(name string) *node {
	return filter(s.nodes, func(n *node) bool { return n.name == name })[0]
}

// change returns the change with some name. One of vouchers is a reseat if its first entry is.
func (s *stage) change(name string, reseat bool) roster.Change {
	c, made := s.changes[name]
	if made {
		return c
	}
	switch verb, who, _ := strings.Cut(name, "-"); verb {
	case "add":
		c.AddAdmins = []roster.Admin{{Key: s.admin(who).key(), Name: s.admin(who).name}}
	case "drop":
		c.DropAdmins = []wire.Key{s.admin(who).key()}
	case "promote":
		c.AddVouchers, s.node(who).mayVouch = []wire.Key{s.node(who).key}, true
	case "to": // as the only voucher
		c.AddVouchers, s.node(who).mayVouch = []wire.Key{s.node(who).key}, true
		c.DropVouchers = s.past[0].Roster.Authority().Vouchers
	default:
		c.Networks = []roster.NetworkEdit{{Name: "scripted-" + name}}
	}
	if strings.HasSuffix(name, "-again") { // the same wish, as another change
		c.Nonce[0] = 1
	}
	c.Reseat = reseat && len(c.AddVouchers) > 0
	s.changes[name] = c
	return c
}

func (s *stage) entry(name, slot string, parent *chain.Node, words []string) {
	var h chain.Header
	var body chain.Body
	must(fmt.Sscanf(slot, "%d.%d", &h.Slot.Term, &h.Slot.Step))
	for _, word := range words {
		switch listed := s.entries[word]; {
		case listed != nil:
			h.Lists = append(h.Lists, listed.Hash)
		case word == "reseat":
			h.Reseat = true
		case word == "recall":
			h.Reseat, h.Recall = true, true
		case word == "denies":
			h.Drops = h.Lists
		case word != "lists":
			body.Changes = append(body.Changes, s.change(word, slices.Contains(words, "reseat")))
		}
	}
	slices.SortFunc(h.Lists, wire.Hash.Compare)
	if s.entries[name] = parent.Extend(h, body); s.Wild {
		s.do("vote", []string{name, "a", "b"})
	}
}

func (s *stage) vote(a *admin, n *chain.Node) {
	r := a.sign(n.Entry)
	if !a.cheat {
		denied := filter(n.Header.Drops, func(drop wire.Hash) bool {
			return !slices.ContainsFunc(a.Record.Votes, func(b safety.Ballot) bool { return b.Vote.Entry == drop })
		})
		r.Votes[0] = must(chain.SignVote(s.scope, a.Key, n.Header, denied))
	}
	s.oracle.signed(chain.Bundle{Records: []chain.Record{r}}, a.name)
	s.votes[n.Hash] = append(s.votes[n.Hash], r.Votes...)
	a.Record.Votes = append(a.Record.Votes, safety.Ballot{Entry: n.Entry, Vote: r.Votes[0]})
	approve(a, n)
}

func approve(a *admin, n *chain.Node) {
	a.wanted = append(a.wanted, n.IDs...)
	for _, c := range n.Changes {
		if !slices.ContainsFunc(a.Record.Approved, func(old safety.Approval) bool { return old.Change.ID() == c.ID() }) {
			a.Record.Approved = append(a.Record.Approved, safety.Approval{Change: c, Reseat: n.Header.Reseat && len(c.AddVouchers) > 0})
		}
	}
}

func (s *stage) ancestry(n *chain.Node) (b chain.Bundle) {
	for e := s.oracle.entries[n.Hash]; e.parent != nil; e = e.parent {
		b.Records = slices.Insert(b.Records, 0, chain.Record{Entry: e.Entry, Votes: s.votes[e.Hash]})
	}
	return b
}

// offer reports whether an admin's tool signs an entry whose changes its owner approves.
func (s *stage) offer(a *admin, n *chain.Node) bool {
	l := s.read(s.node("v1"))
	_, _ = l.Add(s.ancestry(n))
	approve(a, n)
	for e := s.oracle.entries[n.Hash].parent; n.Header.Reseat && e.parent != nil; e = e.parent {
		approve(a, e.Node)
	}
	result := must(a.Begin(l).Sign(signer.Options{FollowOnly: true}))
	s.oracle.signed(result.Bundle, a.name)
	for _, r := range result.Bundle.Records {
		if r.Votes[0].Entry == n.Hash {
			s.votes[n.Hash] = append(s.votes[n.Hash], r.Votes...)
			return true
		}
	}
	return false
}

func (s *stage) deliver(to, from *node, body []byte) {
	if body != nil {
		to.later(0, func() { to.receive(from, body) })
	}
}

func (s *stage) forget(n, witness *node) {
	n.crash()
	n.durable, n.claims = &store.Memory{}, claims{}
	n.durable.Write(s.oldest)
	n.durable.Sync()
	s.net.blocked[n.index][witness.index], s.net.blocked[witness.index][n.index] = false, false
	n.start()
	s.wait(time.Second)
	s.isolate()
}
