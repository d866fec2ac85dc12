package receipt

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
)

const thief, asker = "clinic-1-device-1", "clinic-1-device-2"

// A mesh is the services of the devices that are online, which have barred the thief. Messages take one tick.
type mesh struct {
	*chaintest.Org
	t        *testing.T
	now      time.Duration
	services map[wire.Key]*Service
	flying   []packet
	// tamper may change a message, or with false lose it.
	tamper  func(*packet) bool
	refused []error
}

type packet struct {
	from, to wire.Key
	Message
}

const tick = 50 * time.Millisecond

func newMesh(t *testing.T, devices []chaintest.Device, online ...string) *mesh {
	m := &mesh{Org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: devices}), t: t, services: map[wire.Key]*Service{}}
	for _, name := range online {
		self := m.Key(name)
		m.services[self] = New(m.Scope, m.Signer(name), m.facts(), 0, func(to wire.Key, message Message) {
			m.flying = append(m.flying, packet{self, to, message})
		})
	}
	return m
}

func (m *mesh) facts() Facts {
	barred := m.Key(thief)
	return Facts{Roster: m.Head.Roster, Barred: func(key wire.Key) bool { return key == barred }}
}

func (m *mesh) inquire(length time.Duration) Report { return m.inquireAbout(m.Key(thief), length) }

func (m *mesh) inquireAbout(key wire.Key, length time.Duration) (r Report) {
	for end := m.now + length; m.now < end; m.now += tick {
		arrived := m.flying
		m.flying = nil
		for _, l := range arrived {
			if m.tamper != nil && !m.tamper(&l) || m.services[l.to] == nil {
				continue
			}
			if err := m.services[l.to].Receive(m.now, l.from, l.Message); err != nil {
				m.refused = append(m.refused, err)
			}
		}
		r = m.services[m.Key(asker)].Inquire(m.now, key)
		for _, c := range m.services {
			if _, err := c.Step(m.now); err != nil {
				m.t.Fatal(err)
			}
		}
	}
	return r
}

func TestDevicesThatAreOffKeepNoneFromBeingAsked(t *testing.T) {
	devices := chaintest.Clinics(1, 5000)
	online := []string{"clinic-1-gateway", asker}
	for i := 500; i < len(devices); i += 500 {
		online = append(online, devices[i].Name)
	}
	m, demands := newMesh(t, devices, online...), 0
	m.tamper = func(l *packet) bool {
		if l.Demand != nil {
			demands++
		}
		return true
	}
	const length = 10 * time.Second
	if r := m.inquire(length); len(r.Signed) != len(online) || len(r.Missing) != len(devices)-1-len(online) {
		t.Errorf("of %v, these signed: %v", online, r.Signed)
	}
	if most := demandsAtOnce * int(length/demandGap); demands > most {
		t.Errorf("it sent %d demands, past its limit of %d", demands, most)
	}
}

var twoClinics = []string{"clinic-1-gateway", asker, "clinic-2-device-1", "clinic-2-device-2", "clinic-2-gateway"}

func TestACollectorCanNeitherForgeNorWithhold(t *testing.T) {
	m := newMesh(t, chaintest.Clinics(2, 3), twoClinics[:3]...)
	forged, _ := Sign(m.Scope, m.Signer("clinic-2-gateway"), m.Key(thief), Times{})
	m.tamper = func(l *packet) bool {
		if l.Canvass != nil && l.to == m.Key("clinic-2-gateway") {
			*l = packet{l.to, l.from, Message{Batch: &Batch{Barred: m.Key(thief), Receipts: []Signed{forged.under(m.Key("clinic-2-device-2"))}}}}
		}
		return true
	}
	r := m.inquire(time.Minute)
	if !slices.Contains(r.Signed, "clinic-2-device-1") || slices.Contains(r.Signed, "clinic-2-device-2") {
		t.Errorf("signed: %v", r.Signed)
	}
	if len(m.refused) == 0 || !errors.Is(m.refused[0], wire.ErrForged) {
		t.Errorf("refused: %v", m.refused)
	}
}

func TestNoReceiptIsSignedBeforeItsOrderIsOnDisk(t *testing.T) {
	m := newMesh(t, chaintest.Clinics(2, 3), twoClinics...)
	slow := m.services[m.Key("clinic-2-device-1")]
	slow.Update(m.facts(), []wire.Key{m.Key(thief)})
	if r := m.inquire(5 * time.Second); !slices.Equal(r.Missing, []string{"clinic-2-device-1"}) || !r.Contained {
		t.Errorf("before the sync: %+v", r)
	}
	slow.Synced(m.now)
	if r := m.inquire(30 * time.Second); len(r.Missing)+len(r.Unheard) > 0 {
		t.Errorf("after the sync: %+v", r)
	}
}

func TestAnOrderHasSpreadOnlyOnceTheLastVoucherToAnswerHeldIt(t *testing.T) {
	m := newMesh(t, chaintest.Clinics(5, 3), asker, "clinic-1-gateway", "clinic-2-gateway", "clinic-3-gateway", "clinic-4-gateway", "clinic-5-gateway")
	const late = time.Minute
	m.now = late
	m.services[m.Key("clinic-5-gateway")].Update(m.facts(), []wire.Key{m.Key(thief)})
	m.services[m.Key("clinic-5-gateway")].Synced(late)
	if r := m.inquire(5 * time.Second); !r.Contained || r.Since >= late || r.Spread < late {
		t.Errorf("it was contained at %v, and had spread by %v", r.Since, r.Spread)
	}
}

func TestAReceiptCoversItsKeyItsTimesAndItsLog(t *testing.T) {
	m := newMesh(t, chaintest.Clinics(1, 3))
	for _, times := range []Times{{}, {Barred: 3, Last: 2, Started: 1}} {
		signed, _ := Sign(m.Scope, m.Signer(asker), m.Key(thief), times)
		s, err := wire.Decode[Signed](wire.Encode(signed))
		later := s
		later.Times.Last++
		if good := Verify(m.Scope, m.Key(thief), []Signed{later, s}); err != nil || !slices.Equal(good, []Signed{signed}) {
			t.Errorf("with times %v, these verify: %v: %v", times, good, err)
		}
		if len(Verify(m.Scope, m.Key(asker), []Signed{s}))+len(Verify(wire.Scope{Log: wire.Hash{1}}, m.Key(thief), []Signed{s})) > 0 {
			t.Error("it verifies for another key, or another log")
		}
	}
}

func TestBadMessagesAreRefused(t *testing.T) {
	m := newMesh(t, chaintest.Clinics(1, 3), asker)
	m.inquire(tick)
	for want, messages := range map[error][]Message{
		wire.ErrOversized: {{Offer: make([]Signed, maxList+1)}, {Canvass: &Canvass{Devices: make([]wire.Key, maxList+1)}}, {Batch: &Batch{Receipts: make([]Signed, maxList+1)}}},
		wire.ErrMalformed: {{}, {Batch: &Batch{Barred: m.Key(thief), Held: -1}}},
	} {
		for i, message := range messages {
			if err := m.services[m.Key(asker)].Receive(m.now, m.Key("clinic-1-gateway"), message); !errors.Is(err, want) {
				t.Errorf("message %d for %v: %v", i, want, err)
			}
		}
	}
}

func TestASiteIsSilentUntilADeviceThatStaysThereHasSigned(t *testing.T) {
	devices := append(chaintest.Clinics(3, 4), chaintest.Device{Name: "home-1", Networks: []string{"homes"}}, chaintest.Device{Name: "home-2", Networks: []string{"homes"}})
	m, signed := newMesh(t, devices), map[wire.Key]Signed{}
	for _, name := range []string{"clinic-1-gateway", "clinic-2-gateway", "clinic-3-device-2", "home-1"} {
		signed[m.Key(name)] = Signed{}
	}
	if got := m.facts().Report(signed).Unheard; !slices.Equal(got, []string{"clinic-3", "homes"}) {
		t.Errorf("the silent sites are %v", got)
	}
	f := m.facts()
	f.Away = map[wire.Key]bool{m.Key("clinic-2-gateway"): true}
	if got := f.Report(signed).Unheard; !slices.Equal(got, []string{"clinic-2", "clinic-3", "homes"}) {
		t.Errorf("with a gateway on the bench, the silent sites are %v", got)
	}
}

func TestADeviceMustSayAgainThatItReadsAFormat(t *testing.T) {
	const returned = "clinic-2-device-2"
	m, format := newMesh(t, chaintest.Clinics(2, 3), "clinic-1-gateway", "clinic-2-gateway", asker, returned), ReadsFormat(3)
	for _, c := range m.services {
		c.facts.Barred = KnownFormat
	}
	ask := func() Report { return m.inquireAbout(format, 5*time.Second) }
	if r := ask(); !slices.Contains(r.Signed, returned) {
		t.Fatalf("%+v", r)
	}
	delete(m.services, m.Key(returned))
	m.now += time.Minute
	if r := ask(); slices.Contains(r.Signed, returned) || len(r.Signed) != 3 {
		t.Errorf("these say that they read it: %v", r.Signed)
	}
}

func TestARollCallOfAFormatNeedsNoVoucherAndTakesNoOldAnswer(t *testing.T) {
	const upgraded, earlier = "clinic-2-device-1", "clinic-2-device-2"
	m := newMesh(t, chaintest.Clinics(2, 3), asker, upgraded, earlier)
	m.services[m.Key(upgraded)].facts.Barred = KnownFormat
	keys := []wire.Key{m.Key(asker), m.Key(upgraded), m.Key(earlier)}
	call := func() (readers []wire.Key) {
		for since := m.now; m.now < since+time.Second; m.inquire(tick) {
			readers = m.services[m.Key(asker)].Readers(m.now, 3, keys, since)
		}
		return readers
	}
	lost := false
	m.tamper = func(l *packet) bool {
		first := !lost && len(l.Offer) > 0
		lost = lost || first
		return !first
	}
	if got := call(); !slices.Equal(got, keys[:2]) {
		t.Errorf("of %v, these read it: %v", keys, got)
	}
	m.services[m.Key(upgraded)].facts = m.facts()
	if got := call(); !slices.Equal(got, keys[:1]) {
		t.Errorf("after going back to an earlier release, these read it: %v", got)
	}
}

func TestALargeSiteLeavesItsReceiptsAtOnePace(t *testing.T) {
	for _, size := range []int{300, 1000} {
		devices := chaintest.Clinics(1, size)
		var online []string
		for _, d := range devices {
			online = append(online, d.Name)
		}
		m := newMesh(t, devices, online...)
		facts := m.facts()
		facts.Neighbours = size
		for _, c := range m.services {
			c.Update(facts, []wire.Key{m.Key(thief)})
			c.Synced(0)
		}
		most, total := 0, 0
		for ; m.now < time.Minute; m.now += 2 * time.Second {
			for _, c := range m.services {
				_, _ = c.Step(m.now)
			}
			most, total, m.flying = max(most, len(m.flying)/2), total+len(m.flying), nil
		}
		if most > 50 || total < size-2 {
			t.Errorf("of %d devices, %d left a receipt, and up to %d in a second", size, total, most)
		}
	}
}

func TestAnInquiryThatIsWatchedOutlastsManyOthers(t *testing.T) {
	m := newMesh(t, chaintest.Clinics(2, 3), twoClinics[:2]...)
	m.inquire(countingTakes)
	for i := range 2 * maxInquiries {
		m.inquireAbout(wire.Key(wire.Digest("other", i)), tick)
		if m.inquire(tick).Counting {
			t.Fatalf("it began again after %d others", i+1)
		}
	}
}
