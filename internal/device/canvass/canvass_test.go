package canvass

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
)

type mesh struct {
	*chaintest.Org
	nodes     map[wire.Key]*Node
	keys      []wire.Key
	suspended map[wire.Key]struct{}
	answers   atomic.Int64
}

// newMesh has each device answer with its own key. lose is given the names of a datagram's ends.
func newMesh(t *testing.T, clinics, size int, lose func(from, to string) bool) *mesh {
	m := &mesh{Org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(clinics, size)}), nodes: map[wire.Key]*Node{}, suspended: map[wire.Key]struct{}{}}
	var mu sync.Mutex
	for member := range m.Head.Roster.Members() {
		v := &view.View{Self: member.Key, Roster: m.Head.Roster, Suspended: m.suspended}
		n := New(Config{
			View:   func() *view.View { return v },
			Answer: func([]byte) []byte { m.answers.Add(1); return v.Self[:] },
			Send: func(to wire.Key, body []byte) {
				mu.Lock()
				defer mu.Unlock()
				if !lose(v.Roster.Name(v.Self), v.Roster.Name(to)) {
					m.nodes[to].Receive(v.Self, body)
				}
			},
		})
		m.nodes[v.Self], m.keys = n, append(m.keys, v.Self)
		go n.Run(t.Context().Done())
	}
	return m
}

func (m *mesh) ask(t *testing.T, asker string) (answers int) {
	m.nodes[m.Key(asker)].Ask(t.Context(), []byte("?"), m.keys, func(device wire.Key, answer []byte) bool {
		if answers++; !bytes.Equal(answer, device[:]) {
			t.Errorf("%s has another's answer", device.Short())
		}
		return true
	})
	return answers
}

func TestEveryDeviceThatIsUpAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, 6, 70, func(from, to string) bool {
			dead, off := to == "clinic-2-gateway", to == "clinic-4-device-1"
			withheld := from == "clinic-3-gateway" && strings.Contains(to, "device")
			return dead || off || withheld
		})
		if answers := m.ask(t, "clinic-1-gateway"); answers != len(m.keys)-2 {
			t.Errorf("%d of %d answered", answers, len(m.keys))
		}
	})
}

func TestOnlyAVoucherInGoodStandingIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, 2, 3, func(string, string) bool { return false })
		m.suspended[m.Key("clinic-2-gateway")] = struct{}{}
		for _, name := range []string{"clinic-1-device-1", "clinic-2-gateway"} {
			m.ask(t, name)
			m.nodes[m.Key(name)].send(m.Key("clinic-1-device-2"), message{Kind: question, Asker: m.Key("clinic-1-gateway")})
			m.nodes[m.Key("clinic-1-gateway")].send(m.Key("clinic-1-device-2"), message{Kind: question, Asker: m.Key(name)})
			if synctest.Wait(); m.answers.Load() > 0 {
				t.Fatalf("%s was answered", name)
			}
		}
	})
}

func TestALongAnswerCrossesAThinUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, 2, 2, func(string, string) bool { return false })
		archive, gateway := m.Key("clinic-2-device-1"), m.nodes[m.Key("clinic-2-gateway")]
		journal := bytes.Repeat([]byte("a visit"), 4000)
		m.nodes[archive].cfg.Answer = func([]byte) []byte { return journal }
		uplink := rate.NewLimiter(32_000, 10_000)
		for _, n := range []*Node{gateway, m.nodes[archive]} {
			send := n.cfg.Send
			n.cfg.Send = func(to wire.Key, body []byte) {
				if m.nodes[to] == gateway || uplink.AllowN(time.Now(), len(body)) {
					send(to, body)
				}
			}
		}
		var got []byte
		m.nodes[m.Key("clinic-1-gateway")].Ask(t.Context(), []byte("?"), []wire.Key{archive}, func(_ wire.Key, answer []byte) bool {
			got = answer
			return true
		})
		if time.Sleep(time.Minute); !bytes.Equal(got, journal) {
			t.Errorf("%d bytes came", len(got))
		}
	})
}

// A release refuses a datagram with a field that it lacks.
func TestAWholeAnswerHasOnlyTheFifthReleasesFields(t *testing.T) {
	type released struct {
		Kind    kind       `cbor:"1,keyasint"`
		ID      uint64     `cbor:"2,keyasint"`
		Asker   wire.Key   `cbor:"3,keyasint,omitzero"`
		Devices []wire.Key `cbor:"4,keyasint,omitempty"`
		Body    []byte     `cbor:"5,keyasint,omitempty"`
	}
	sent := message{Kind: answer, ID: 1, Asker: wire.Key{1}, Devices: []wire.Key{{2}}, Body: []byte("journal")}
	if _, err := wire.Decode[released](wire.Encode(sent)); err != nil {
		t.Error(err)
	}
}
