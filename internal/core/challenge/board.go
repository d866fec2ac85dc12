package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

const (
	// maxRuns is how many challenges of one voucher are held. Nothing shows which is of its present run.
	maxRuns = 4
	// leastGap is how often a device passes on one voucher's challenges, since each reaches the whole mesh.
	leastGap = time.Second
	// hopToll is taken from a challenge's lifetime at each hop, since no device can tell how long it was on the way.
	hopToll = time.Second
	// A voucher repeats its challenge after firstRepeat, and then ever later.
	firstRepeat = 4 * time.Second
	// meshGap is how often, however many vouchers wait, one of them repeats itself.
	meshGap = 2 * time.Second
)

func longestRepeat(sealers int) time.Duration {
	return max(15*time.Second, meshGap*time.Duration(sealers))
}

// lifetime is how long a challenge is held unless it is repeated.
func lifetime(sealers int) time.Duration { return time.Minute + 3*longestRepeat(sealers) }

// A Notice is a challenge on its way. Left is what remains of its lifetime, so that one which nobody repeats dies out everywhere.
type Notice struct {
	Challenge `cbor:"1,keyasint"`
	Left      time.Duration `cbor:"2,keyasint"`
}

// A Message is what neighbours send each other.
type Message struct {
	Notices []Notice `cbor:"1,keyasint,omitempty"`
	Answer  *Answer  `cbor:"2,keyasint,omitzero"`
}

// A Host is the device that keeps a Board.
type Host interface {
	Ledger() *chain.Ledger
	// Links lists the members that this device has links to.
	Links() []wire.Key
	Send(to wire.Key, m Message)
}

type posting struct {
	Challenge
	heardAt, expires time.Duration
	// answers holds at most one of each admin's.
	answers []*Answer
}

func (p *posting) notice(now time.Duration) Notice { return Notice{p.Challenge, p.expires - now} }

// takes reports whether an answer by an admin who has seen some slot would be news. It takes the place of
// another only if it is later, and from this device's head. So an admin cannot keep the mesh busy with answers.
func (p *posting) takes(admin wire.Key, seen, head chain.Slot) bool {
	i := slices.IndexFunc(p.answers, func(a *Answer) bool { return a.Admin == admin })
	return !p.Over && (i < 0 || seen == head && p.answers[i].Seen.Compare(head) < 0)
}

// A Board holds the challenges that one device has heard or made, and their answers.
type Board struct {
	host   Host
	self   wire.Signer
	posted []*posting // oldest first
	// own is this device's, while it waits.
	own               *posting
	askedAt, repeatAt time.Duration
}

// NewBoard returns an empty one.
func NewBoard(host Host, self wire.Signer) *Board { return &Board{host: host, self: self} }

// Asking reports whether this device has a challenge out.
func (b *Board) Asking() bool { return b.own != nil }

// Ask begins this device's challenge, with a random nonce. Call Step next.
func (b *Board) Ask(now time.Duration, nonce wire.Hash) {
	b.own = &posting{Challenge: Challenge{Voucher: b.self.Public(), Nonce: nonce}}
	b.posted, b.askedAt, b.repeatAt = append(b.posted, b.own), now, now
}

// End tells the mesh that this device no longer waits.
func (b *Board) End(now time.Duration) error {
	b.own.Over, b.own.answers = true, nil
	err := b.announce(now)
	b.own = nil
	return err
}

// Answers returns those to this device's challenge.
func (b *Board) Answers() []*Answer {
	if b.own == nil {
		return nil
	}
	return b.own.answers
}

// Step repeats this device's challenge if that is due, and returns when it next is.
func (b *Board) Step(now time.Duration) (_ time.Duration, err error) {
	if b.own == nil {
		return pace.Never, nil
	}
	if now >= b.repeatAt {
		crowded := meshGap * time.Duration(len(b.posted))
		b.repeatAt = now + min(max(firstRepeat, 3*(now-b.askedAt), crowded), longestRepeat(b.sealers()))
		err = b.announce(now)
	}
	return b.repeatAt, err
}

func (b *Board) sealers() int { return len(b.host.Ledger().Roster().Authority().Sealers()) }

func (b *Board) announce(now time.Duration) (err error) {
	p := b.own
	p.Round, p.Answers, p.expires = p.Round+1, len(p.answers), now+lifetime(b.sealers())
	if p.Sig, err = b.self.Sign(p.message(b.host.Ledger().Scope())); err != nil {
		return fmt.Errorf("signing a challenge: %w", err)
	}
	b.spread(p.Voucher, Message{Notices: []Notice{p.notice(now)}})
	return nil
}

func (b *Board) spread(from wire.Key, m Message) {
	for _, peer := range b.host.Links() {
		if peer != from {
			b.host.Send(peer, m)
		}
	}
}

func (b *Board) expire(now time.Duration) {
	b.posted = slices.DeleteFunc(b.posted, func(p *posting) bool {
		return p != b.own && (now >= p.expires || b.host.Ledger().Barred(p.Voucher))
	})
}

// Open returns the challenges for which a new answer by an admin may be news. Those of the zero key are all that are open.
func (b *Board) Open(now time.Duration, admin wire.Key) (open []Challenge) {
	b.expire(now)
	for _, p := range b.posted {
		if head := b.host.Ledger().Head().Header.Slot; p.takes(admin, head, head) {
			open = append(open, p.Challenge)
		}
	}
	return open
}

// LinkUp sends a new neighbour all that is held.
func (b *Board) LinkUp(now time.Duration, peer wire.Key) {
	if b.expire(now); len(b.posted) == 0 {
		return
	}
	b.host.Send(peer, Message{Notices: lists.Map(b.posted, func(p *posting) Notice { return p.notice(now) })})
	b.sendAnswers(peer, b.posted)
}

func (b *Board) sendAnswers(to wire.Key, of []*posting) {
	sent := map[*Answer]bool{}
	for _, p := range of {
		for _, a := range p.answers {
			if !sent[a] {
				sent[a] = true
				b.host.Send(to, Message{Answer: a})
			}
		}
	}
}

// Receive takes a message from a member, or an answer from a local command, and passes on what is new.
func (b *Board) Receive(now time.Duration, from wire.Key, m Message) error {
	if len(m.Notices) > MaxNonces {
		return fmt.Errorf("%w: a message holds at most %d challenges", wire.ErrOversized, MaxNonces)
	}
	b.expire(now)
	var news []Notice
	var lacking []*posting
	var refusal error
	for _, n := range m.Notices {
		p, err := b.post(now, n)
		if refusal = cmp.Or(err, refusal); errors.Is(err, wire.ErrForged) {
			break
		} else if p == nil {
			continue
		}
		if news = append(news, p.notice(now)); len(p.answers) > p.Answers {
			lacking = append(lacking, p)
		}
	}
	if len(news) > 0 {
		b.spread(from, Message{Notices: news})
	}
	b.sendAnswers(from, lacking) // back the way that the challenge came, in case one was lost there
	if m.Answer != nil && refusal == nil {
		return b.takeAnswer(from, m.Answer)
	}
	return refusal
}

// post returns nil unless a notice is news.
func (b *Board) post(now time.Duration, n Notice) (*posting, error) {
	l := b.host.Ledger()
	if n.Voucher == b.self.Public() || n.Left <= hopToll || l.Barred(n.Voucher) {
		return nil, nil
	}
	runs := lists.Filter(b.posted, func(p *posting) bool { return p.Voucher == n.Voucher })
	i := slices.IndexFunc(runs, func(p *posting) bool { return p.Nonce == n.Nonce })
	recent := func(p *posting) bool { return now < p.heardAt+leastGap }
	switch {
	case i >= 0 && (n.Round <= runs[i].Round || runs[i].Over):
		return nil, nil
	case i >= 0 && recent(runs[i]) && !n.Over, i < 0 && len(runs) == maxRuns && recent(runs[0]):
		return nil, nil
	case i < 0 && !MaySeal(l, n.Voucher):
		return nil, fmt.Errorf("%w: the entry that makes %s a sealer", chain.ErrMissing, n.Voucher.Short())
	}
	if err := n.check(l.Scope()); err != nil {
		return nil, err
	}
	p := &posting{}
	if i >= 0 {
		p = runs[i]
	} else if len(runs) == maxRuns {
		b.posted = lists.Without(b.posted, runs[:1])
	}
	b.posted = append(lists.Without(b.posted, []*posting{p}), p)
	p.Challenge, p.heardAt, p.expires = n.Challenge, now, now+min(n.Left, lifetime(roster.MaxSealers))-hopToll
	if p.Over {
		p.answers = nil
	}
	return p, nil
}

func (b *Board) takeAnswer(from wire.Key, a *Answer) error {
	if len(a.Nonces) > MaxNonces || len(a.Voted) > MaxVoted {
		return fmt.Errorf("%w: an answer names at most %d challenges and %d votes", wire.ErrOversized, MaxNonces, MaxVoted)
	}
	l, nonces := b.host.Ledger(), lists.Set(a.Nonces)
	answered := lists.Filter(b.posted, func(p *posting) bool {
		return nonces[p.Nonce] && p.takes(a.Admin, a.Seen, l.Head().Header.Slot)
	})
	switch {
	case len(answered) == 0:
		return fmt.Errorf("%w: no open challenge needs that answer", wire.ErrReplayed)
	case !anyAuthority(l, func(in *roster.Authority) bool { return in.IsAdmin(a.Admin) }):
		return chain.ErrNotAdmin
	}
	if err := a.check(l.Scope()); err != nil {
		return err
	}
	for _, p := range answered {
		p.answers = append(lists.Filter(p.answers, func(held *Answer) bool { return held.Admin != a.Admin }), a)
	}
	b.spread(from, Message{Answer: a})
	return nil
}

// MaySeal reports whether a device is a sealer now, or after an entry that waits.
func MaySeal(l *chain.Ledger, device wire.Key) bool {
	return anyAuthority(l, func(a *roster.Authority) bool { return a.IsSealer(device) })
}

func anyAuthority(l *chain.Ledger, holds func(*roster.Authority) bool) bool {
	after := func(n *chain.Node) bool { return n.Roster != nil && holds(n.Roster.Authority()) }
	return after(l.Head()) || slices.ContainsFunc(l.Nodes(), after)
}
