package challenge

import (
	"errors"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// A ring is some boards, each linked to the next. It delivers each message before the next is sent.
type ring struct {
	*testing.T
	org     *chaintest.Org
	ledger  *chain.Ledger
	now     time.Duration
	devices []*device
	sent    int
	latency time.Duration
}

type device struct {
	*Board
	ring  *ring
	key   wire.Key
	links []*device
}

func newRing(t *testing.T) *ring {
	r := &ring{T: t, org: chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(1, 4)})}
	r.ledger = r.org.Ledger()
	for _, name := range []string{"clinic-1-gateway", "clinic-1-device-1", "clinic-1-device-2", "clinic-1-device-3"} {
		d := &device{ring: r, key: r.org.Key(name)}
		d.Board = NewBoard(d, r.org.Signer(name))
		r.devices = append(r.devices, d)
	}
	for i, d := range r.devices {
		d.links = []*device{r.devices[(i+1)%4], r.devices[(i+3)%4]}
	}
	return r
}

func (d *device) Ledger() *chain.Ledger { return d.ring.ledger }

func (d *device) Links() (keys []wire.Key) {
	for _, peer := range d.links {
		keys = append(keys, peer.key)
	}
	return keys
}

func (d *device) Send(to wire.Key, m Message) {
	decoded, err := wire.Decode[Message](wire.Encode(m))
	if d.ring.sent++; err != nil || d.ring.sent > 10_000 {
		d.ring.Fatalf("message %d: %v", d.ring.sent, err)
	}
	d.ring.now += d.ring.latency
	for _, peer := range d.links {
		if peer.key == to {
			_ = peer.Receive(d.ring.now, d.key, decoded) // a ring brings everything twice
		}
	}
}

func (d *device) ask(nonce byte) {
	d.Ask(d.ring.now, wire.Hash{nonce})
	if _, err := d.Step(d.ring.now); err != nil {
		d.ring.Fatal(err)
	}
}

func (d *device) open() int { return len(d.Open(d.ring.now, wire.Key{})) }

func (d *device) answer(admin wire.Signer, t Testimony, change func(*Answer)) error {
	a, _ := t.Sign(d.ring.org.Scope, admin, Nonces(d.Open(d.ring.now, wire.Key{})))
	if change != nil {
		change(&a)
	}
	return d.Receive(d.ring.now, d.key, Message{Answer: &a})
}

func TestOnlyAnAdminsOwnWordsOnAnOpenNonceAreAnAnswer(t *testing.T) {
	r := newRing(t)
	voucher, far, admin := r.devices[0], r.devices[2], r.org.Admins[0]
	voucher.ask(1)
	marked := Testimony{Recovered: true, Voted: []Vote{{Entry: wire.Hash{7}}}}
	stale, _ := marked.Sign(r.org.Scope, admin, []wire.Hash{{2}})
	for name, c := range map[string]struct {
		by     wire.Signer
		change func(*Answer)
		want   error
	}{
		"a device's":       {r.org.Signer("clinic-1-device-1"), nil, chain.ErrNotAdmin},
		"made sound":       {admin, func(a *Answer) { a.Recovered = false }, wire.ErrForged},
		"less a vote":      {admin, func(a *Answer) { a.Voted = nil }, wire.ErrForged},
		"to another nonce": {admin, func(a *Answer) { *a = stale }, wire.ErrReplayed},
		"moved to this":    {admin, func(a *Answer) { a.Sig = stale.Sig }, wire.ErrForged},
		"too long":         {admin, func(a *Answer) { a.Voted = make([]Vote, MaxVoted+1) }, wire.ErrOversized},
	} {
		if err := far.answer(c.by, marked, c.change); !errors.Is(err, c.want) || len(voucher.Answers()) > 0 {
			t.Errorf("an answer that is %s gave %v", name, err)
		}
	}
	if err := far.answer(admin, marked, nil); err != nil || len(voucher.Answers()) != 1 {
		t.Errorf("the voucher has %d answers: %v", len(voucher.Answers()), err)
	}
}

func TestAnAdminsAnswerIsReplacedOnlyByALaterOneFromTheHead(t *testing.T) {
	r := newRing(t)
	r.org.Fill(1, 0)
	r.ledger = r.org.Ledger()
	r.devices[0].ask(1)
	head := r.ledger.Head().Header.Slot
	for i, c := range []struct {
		Testimony
		taken bool
	}{
		{Testimony{}, true},
		{Testimony{Voted: []Vote{{}}}, false},
		{Testimony{Seen: chain.Slot{Term: 9}}, false},
		{Testimony{Seen: head, Recovered: true}, true},
		{Testimony{Seen: head}, false},
	} {
		if err := r.devices[2].answer(r.org.Admins[0], c.Testimony, nil); (err == nil) != c.taken {
			t.Errorf("answer %d gave %v", i, err)
		}
	}
	if open := r.devices[1].Open(r.now, r.org.Admins[0].Public()); len(open) > 0 {
		t.Error("that admin is still asked")
	}
}

func TestOnlyASealersOwnChallengeIsHeld(t *testing.T) {
	r := newRing(t)
	r.devices[1].ask(1)
	forged := Notice{Challenge{Voucher: r.devices[0].key, Round: 1}, time.Minute}
	if err := r.devices[2].Receive(0, r.devices[1].key, Message{Notices: []Notice{forged}}); !errors.Is(err, wire.ErrForged) || r.devices[2].open() > 0 {
		t.Errorf("it holds %d: %v", r.devices[2].open(), err)
	}
}

func TestAChallengeThatNobodyRepeatsDiesOutThoughLinksKeepOpening(t *testing.T) {
	r := newRing(t)
	r.devices[0].ask(1)
	a, b := r.devices[1], r.devices[2]
	for ; r.now < lifetime(1); r.now += 10 * time.Second {
		b.Board = NewBoard(b, b.self) // it restarts
		if a.LinkUp(r.now, b.key); b.open() != 1 && r.now < 3*longestRepeat(1) {
			t.Fatalf("after %v, a new neighbour is not told", r.now)
		}
		a, b = b, a
	}
	if a.open()+b.open() > 0 {
		t.Error("it has outlived its lifetime")
	}
}

func TestAVoucherCanFillNeitherMemoryNorLinksWithChallenges(t *testing.T) {
	r := newRing(t)
	voucher, far := r.devices[0], r.devices[2]
	voucher.links, r.devices[1].links, r.devices[3].links = nil, []*device{far}, nil
	for nonce := range byte(200) {
		voucher.ask(nonce)
		_ = r.devices[1].Receive(r.now, voucher.key, Message{Notices: []Notice{voucher.own.notice(r.now)}})
		r.now += leastGap / 100
	}
	if far.open() != maxRuns || r.sent > 2*2*maxRuns {
		t.Errorf("a device holds %d, and %d messages were sent", far.open(), r.sent)
	}
}

// Each device has forgotten it by the time that it comes round again.
func TestAChallengeAboutToExpireDoesNotCircleForEver(t *testing.T) {
	r := newRing(t)
	voucher := r.devices[0]
	voucher.links = nil
	voucher.ask(1)
	r.devices[1].links, r.devices[2].links, r.devices[3].links = r.devices[2:3], r.devices[3:], r.devices[1:2]
	r.latency = 2 * time.Second
	_ = r.devices[1].Receive(r.now, voucher.key, Message{Notices: []Notice{{voucher.own.Challenge, 5 * time.Second}}})
	if r.sent == 0 || r.sent > 5 {
		t.Errorf("it was passed on %d times", r.sent)
	}
}
