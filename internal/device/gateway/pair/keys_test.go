package pair

import (
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/envelope"
)

func (w *world) enrolPhone(id byte, gateway *node) {
	home, _ := gateway.view.Member(gateway.view.Self)
	tunnel := wire.TunnelKey{id}
	w.change(roster.Change{Add: []roster.Member{{Key: roster.PhoneKey(tunnel), Tunnel: tunnel, Name: fmt.Sprint("phone-", id), Networks: home.Networks, Via: home.Key}}})
}

// savedKeys returns the standby's former keys, as its next start will find them.
func (w *world) savedKeys() []*ecdh.PrivateKey {
	w.t.Helper()
	if err := w.spare.seat.arming.saver.Flush(time.Minute); err != nil {
		w.t.Fatal(err)
	}
	saved, err := store.LoadFormerKeys(w.spare.dir)
	if err != nil {
		w.t.Fatal(err)
	}
	return saved
}

func TestAStandbyIsReadyAfterAnyNumberOfReplacements(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.change(roster.Change{Format: roster.PhoneFormat})
	w.enrolPhone(9, w.first)
	first, _ := w.first.view.Member(w.first.view.Self)
	dialled, gateway := w.first.keys[0], first.Key
	w.edit(roster.MemberEdit{Key: w.spare.view.Self, DropRoutes: first.Routes})
	for i := range 2 * store.MaxFormerKeys {
		key, _ := ecdh.X25519().GenerateKey(rand.Reader)
		heir := roster.Member{Key: wire.Key{1, byte(i + 1)}, Tunnel: wire.TunnelKeyOf(key), Name: fmt.Sprint("heir-", i)}
		w.change(roster.Change{Remove: []wire.Key{gateway}, Add: []roster.Member{heir}, Replaces: gateway})
		gateway, w.first.keys = heir.Key, append([]*ecdh.PrivateKey{key}, w.first.keys...)
	}
	w.first.view.Self = gateway
	w.boot(w.first)
	w.edit(roster.MemberEdit{Key: w.spare.view.Self, AddRoutes: first.Routes, Standby: &roster.Pairing{Gateway: gateway, Shared: first.Shared}})
	w.run(time.Minute)
	if lacking := without([]*ecdh.PrivateKey{dialled, w.first.keys[0]}, w.savedKeys()); len(lacking) > 0 || !w.spare.seat.Report().Ready {
		t.Errorf("the standby lacks %d keys, and is ready: %t", len(lacking), w.spare.seat.Report().Ready)
	}
}

// Nothing on the standby's disk says whose its keys are. Its new clinic's phone is from before the switch, or from after.
func TestAReusedStandbyNeitherPassesOnNorKeepsAnotherClinicsKey(t *testing.T) {
	for _, older := range []bool{false, true} {
		dir := t.TempDir()
		makeState(t, dir)
		w := onDisk(t, dir)
		first, _ := w.first.view.Member(w.first.view.Self)
		spare, far, removed := w.spare.view.Self, w.far.view.Self, w.first.keys[0]
		w.edit(roster.MemberEdit{Key: far, Leave: first.Networks, Join: []string{"other"}, AddRoutes: first.Routes})
		if older {
			w.enrolPhone(8, w.far)
		}
		w.change(roster.Change{Format: roster.PhoneFormat})
		w.enrolPhone(9, w.first)
		w.edit(roster.MemberEdit{Key: spare, DropRoutes: first.Routes})
		w.change(roster.Change{Remove: []wire.Key{first.Key}, Add: []roster.Member{{Key: wire.Key{7}, Tunnel: wire.TunnelKey{7}, Name: "heir"}}, Replaces: first.Key})
		w.savedKeys()
		if err := os.Remove(filepath.Join(dir, custodyFile)); err != nil {
			t.Fatal(err)
		}
		w.powerCut()
		w.edit(roster.MemberEdit{Key: spare, Leave: first.Networks, Join: []string{"other"}})
		w.edit(roster.MemberEdit{Key: spare, AddRoutes: first.Routes, Standby: &roster.Pairing{Gateway: far, Shared: first.Shared}})
		for end := w.now + time.Minute; w.now < end; w.now += tickEvery {
			w.contend(w.far, w.spare)
			w.contend(w.spare, w.far)
		}
		if w.far.has(removed) || !w.spare.has(w.far.keys[0]) {
			t.Errorf("older: %t: the new partner has the other clinic's key: %t", older, w.far.has(removed))
		}
		if others := without(w.savedKeys(), w.far.keys[:1]); !older && len(others) > 0 {
			t.Errorf("the standby keeps %d keys that its phones do not dial", len(others))
		}
	}
}

func TestARunningStandbyGetsAKeyThatIsRestoredLater(t *testing.T) {
	w := newWorld(t)
	w.enrolPhone(9, w.first)
	restored, _ := ecdh.X25519().GenerateKey(rand.Reader)
	w.first.keys = append(w.first.keys, restored)
	w.boot(w.first)
	for end := w.now + time.Minute; w.now < end; w.run(tickEvery) {
		if offered := len(w.spare.seat.told.Offers) > 1; offered && !w.spare.has(restored) && w.spare.seat.Report().Ready {
			t.Fatal("the standby is ready without the key")
		}
	}
	if !w.spare.has(restored) || !w.spare.seat.Report().Ready {
		t.Errorf("the standby has the key: %t, and reports %+v", w.spare.has(restored), w.spare.seat.Report())
	}
}

func TestAKeyThatAPhoneDialsIsPassedOnThoughTheLogNamesAnother(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.change(roster.Change{Format: roster.PhoneFormat})
	w.enrolPhone(9, w.first)
	phone, _ := w.first.view.Roster.ByName("phone-9")
	restored, _ := ecdh.X25519().GenerateKey(rand.Reader)
	w.first.keys = append(w.first.keys, restored)
	if w.run(time.Second); w.spare.has(restored) {
		t.Fatal("a key that no phone dials was passed on")
	}
	heard := []envelope.Phone{{Addr: phone.Addr, Gateway: tagOf(restored)}}
	w.first.phones = heard
	w.run(time.Second)
	saved := func(when string) {
		t.Helper()
		if len(without([]*ecdh.PrivateKey{restored}, w.savedKeys())) > 0 {
			t.Errorf("%s, the standby has not saved the key", when)
		}
	}
	saved("with the phone heard")

	w.first.phones, w.spare.phones = nil, heard
	w.run(time.Second)
	saved("after a drill")
	w.spare.phones = nil
	w.powerCut()
	w.boot(w.first)
	w.run(time.Minute)
	saved("after both have restarted with the phone away")
}

// An older log cannot say which of the keys no phone dials.
func TestAfterEightReplacementsAStandbyIsGivenTheKeysThatItsPhonesWereHeardUnder(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.enrolPhone(9, w.first)
	phone, _ := w.first.view.Roster.ByName("phone-9")
	for range store.MaxFormerKeys {
		key, _ := ecdh.X25519().GenerateKey(rand.Reader)
		w.first.keys = append(w.first.keys, key)
	}
	oldest := w.first.keys[store.MaxFormerKeys]
	w.first.phones = []envelope.Phone{{Addr: phone.Addr, Gateway: tagOf(oldest)}}
	w.run(time.Second)
	if missing := without([]*ecdh.PrivateKey{w.first.keys[0], oldest}, w.savedKeys()); len(missing) > 0 {
		t.Errorf("the standby has not saved %d keys", len(missing))
	}
}
