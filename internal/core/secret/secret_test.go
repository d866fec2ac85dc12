package secret

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"testing"

	"qmesh/internal/base/wire"
)

func vouchers(n int) (private []wire.PrivateKey, public []wire.Key) {
	for i := range n {
		key := wire.KeyFromSeed([32]byte{byte(i)})
		private, public = append(private, key), append(public, key.Public())
	}
	return private, public
}

func TestOnlyItsOpenersOpenAnEnvelope(t *testing.T) {
	private, public := vouchers(20)
	e, err := Make(wire.Scope{}, public)
	if err != nil || e.Check() != nil {
		t.Fatal(err, e.Check())
	}
	opened := 0
	for _, key := range private {
		if s, err := e.Open(wire.Scope{}, key.Public(), key.Exchange()); err == nil && s.Commitment() == e.Commitment {
			opened++
		}
		if _, err := e.Open(wire.Scope{}, e.Boxes[0].To, key.Exchange()); (err == nil) != (key.Public() == e.Boxes[0].To) {
			t.Errorf("opening the first box with key %s: %v", key.Public().Short(), err)
		}
	}
	if opened != MaxOpeners {
		t.Errorf("%d vouchers opened it", opened)
	}
}

func TestABoxIsGoodForOneLogAndOneCommitment(t *testing.T) {
	private, public := vouchers(1)
	e, _ := Wrap(wire.Scope{}, Secret{1}, public)
	if _, err := e.Open(wire.Scope{Log: wire.Hash{1}}, public[0], private[0].Exchange()); !errors.Is(err, ErrUnopenable) {
		t.Errorf("in another log: %v", err)
	}
	e.Commitment = Secret{2}.Commitment()
	if _, err := e.Open(wire.Scope{}, public[0], private[0].Exchange()); !errors.Is(err, ErrUnopenable) {
		t.Errorf("under another commitment: %v", err)
	}
}

func TestRotateKeepsTheLastFew(t *testing.T) {
	var recent []Rotation
	for range 10 {
		recent = Rotate(recent, Envelope{})
	}
	if len(recent) != Kept || recent[0].Epoch != 7 || recent[Kept-1].Epoch != 10 {
		t.Errorf("%+v", recent)
	}
}

func FuzzDecoders(f *testing.F) {
	private, public := vouchers(1)
	e, _ := Wrap(wire.Scope{}, Secret{1}, public)
	f.Add(wire.Encode(e))
	f.Add(wire.Encode(stored{Version: storedVersion, Held: []Held{{Epoch: 1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Open(Config{Stored: data})
		if e, err := wire.Decode[Envelope](data); err == nil {
			if s, err := e.Open(wire.Scope{}, public[0], private[0].Exchange()); err == nil && s != (Secret{1}) {
				t.Errorf("opened as %x", s)
			}
		}
	})
}

// An oneMember is a Host whose only member is the zero key.
type oneMember struct {
	Host
	given []wire.Key
}

func (*oneMember) Member(key wire.Key) bool      { return key == wire.Key{} }
func (*oneMember) Exposed(wire.Key) bool         { return false }
func (*oneMember) Onward(wire.Key) []wire.Key    { return nil }
func (*oneMember) Save([]byte)                   {}
func (h *oneMember) Send(to wire.Key, _ Message) { h.given = append(h.given, to) }

func TestARingTakesOnlyTheLogsSecretAndGivesItOnlyToMembers(t *testing.T) {
	host, member, stranger := &oneMember{}, wire.Key{}, wire.Key{1}
	r, _ := Open(Config{Host: host})
	r.Update(0, Rotate(nil, Envelope{Commitment: Secret{1}.Commitment()}))
	if r.Receive(member, Message{Give: &Secret{2}}); len(r.Held()) > 0 {
		t.Fatal("it took another secret")
	}
	r.Receive(member, Message{Give: &Secret{1}})
	r.Receive(stranger, Message{Want: 1})
	if r.Receive(member, Message{Want: 1}); len(host.given) != 1 || host.given[0] != member {
		t.Errorf("it gave the secret to %v", host.given)
	}
}

func TestABoxMustHoldTheSecretThatItCommitsTo(t *testing.T) {
	private, public := vouchers(1)
	e, _ := Wrap(wire.Scope{}, Secret{1}, public)
	to, _ := hpke.NewDHKEMPublicKey(private[0].Exchange().PublicKey())
	sealed, _ := hpke.Seal(to, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), binding(wire.Scope{}, e.Commitment), make([]byte, len(Secret{})))
	e.Boxes[0].Sealed = [80]byte(sealed)
	if _, err := e.Open(wire.Scope{}, public[0], private[0].Exchange()); !errors.Is(err, ErrUnopenable) {
		t.Errorf("got %v", err)
	}
}

// An unlinked is a Host that records what it sends by no link.
type unlinked struct {
	oneMember
	sent []Message
}

func (*unlinked) Exposed(wire.Key) bool        { return true }
func (h *unlinked) Send(_ wire.Key, m Message) { h.sent = append(h.sent, m) }

func TestARecordingOfDatagramsGivesNoSecret(t *testing.T) {
	s, peer, host := Secret(wire.Digest("test/1", 1)), wire.Key{}, &unlinked{}
	ring := func() *Ring {
		r, _ := Open(Config{Host: host, Rand: rand.Reader})
		r.Update(0, Rotate(nil, Envelope{Commitment: s.Commitment()}))
		return r
	}
	giver, asker, thief := ring(), ring(), ring()
	giver.Receive(peer, Message{Give: &s})
	giver.Receive(peer, Message{Want: 1})
	giver.Give(peer)
	asker.Ahead(0, peer)
	giver.Receive(peer, host.sent[0])
	if asker.Receive(peer, host.sent[len(host.sent)-1]); len(asker.Held()) != 1 || asker.opener != nil {
		t.Fatalf("the asker holds %d secrets, or has kept its key", len(asker.Held()))
	}
	thief.Ahead(0, peer)
	for _, m := range host.sent {
		if thief.Receive(peer, m); len(thief.Held()) > 0 || bytes.Contains(wire.Encode(m), s[:]) {
			t.Fatalf("%+v gives the secret away", m)
		}
	}
}
