package storage

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"qmesh/e2e/rig"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// nextRelease holds the edits that make a newer release: a change that adds a device
// also switches to format 7, whose entries have a field that this release lacks.
var nextRelease = []builds.Edit{
	{File: "core/roster/format.go", Old: "const MaxFormat = 6", New: "const MaxFormat = 7"},
	{File: "core/roster/apply.go", Old: "d.changeFormat(c.Format))", New: `d.changeFormat(c.Format))
		if len(c.Add) > 0 && len(parent.Admins) > 0 {
			d.settings.Format = 7
		}`},
	{File: "core/chain/entry.go", Old: "type Body struct {", New: "type Body struct {\nLater uint64 `cbor:\"23,keyasint,omitzero\"`"},
	{File: "core/chain/node.go", Old: "child := newNode(", New: `if n.Header.Format > 6 || slices.ContainsFunc(body.Changes, func(c roster.Change) bool { return len(c.Add) > 0 }) {
			body.Later = 1
		}
		child := newNode(`},
}

// wantNeedsUpgrade checks that a stopped device's database is named as too new, and is left alone.
func wantNeedsUpgrade(t *testing.T, l *labtest.Lab, device, what string) {
	t.Helper()
	name := filepath.Join(l.StateDir(device), store.DatabaseFile)
	before, _ := os.ReadFile(name)
	for _, args := range [][]string{{"status"}, {"up", "--userspace", "--listen", "127.0.0.1:0"}} {
		if r := l.Try(device, args...); r.Exit == 0 || !strings.Contains(r.Stderr, string(wire.ErrNeedsUpgrade)) || strings.Contains(r.Stderr, "damaged") {
			t.Errorf("with %s, %s exited with %d: %s", what, args[0], r.Exit, r.Stderr)
		}
	}
	if after, err := os.ReadFile(name); err != nil || !bytes.Equal(before, after) {
		t.Errorf("with %s, the database was changed (%v)", what, err)
	}
}

func TestTwoReleasesSideBySide(t *testing.T) {
	l := labtest.Start(t, `{seed: 81, lease: 2m, admins: 3, quorum: 2,
		sites: [{name: clinic, count: 4, devices: 6}, {name: spare, devices: 80, no_gateway: true}],
		devices: [{on: spare, off: true}, {on: clinic1-5, joining: true, off: true}]}`)
	const newcomer, desk, awake, asleep, away, thief = "clinic1-5", "clinic3-1", "clinic1-2", "clinic1-3", "clinic2-2", "clinic1-4"
	const oldGateway = "clinic4-gateway"
	newer := builds.Edited(t, "qmesh-lab", nextRelease)
	install := func(program string, on ...string) {
		l.Install(program, on...)
		l.Fault(scenario.Restart, on...)
		l.WaitStatus("it runs on the other release", 20*time.Second, rig.LeaseValid, on...)
	}

	// An upgrade is interrupted at each write step, and rolled back.
	s := newCrashSeries(t, l, awake, scenario.Kill)
	for s.more() {
		l.Fault(scenario.Stop, awake)
		l.Install(newer, awake)
		s.cut(s.start, s.current)
		l.Install("", awake)
		s.recovers()
	}
	s.covered("write state.db", "sync state.db")

	// Until something new is used, the two work together.
	upgraded := l.Select("clinic[123]-gateway", "clinic[123]-1")
	old := l.Select("clinic*", "!clinic[123]-gateway", "!clinic[123]-1", "!"+newcomer, "!"+thief)
	for _, device := range upgraded {
		install(newer, device)
	}
	l.Remove("spare-40")
	l.Settle()
	rig.WantTunnel(t, l, "clinic1-1", awake)
	l.Fault(scenario.Stop, away)

	// A proposal in the later format is no bar to going back, and harms no old device.
	id := l.Sign("admin1", "clinic1-1", "add", l.Request(newcomer), "--network", "clinic1")
	l.WaitStatus("the proposal spreads", 10*time.Second, func(s api.Status) bool { return s.Waiting == 1 }, upgraded...)
	l.Fault(scenario.Stop, desk)
	install("", desk)
	if s := l.Status(desk); rig.HasWarning(s, "newer qmesh") {
		t.Errorf("one admin's proposal gave %q", s.Warnings)
	}
	install(newer, desk)

	l.Sign("admin2", desk, "approve", id)
	l.WaitStatus("the entry is accepted", 20*time.Second, func(s api.Status) bool { return s.Position == 2 }, upgraded...)
	// moveOn adds so many entries that an old device is offered a checkpoint.
	moveOn := func(first int) {
		for i := range 33 {
			rig.Enact(l, desk, rig.AdminRange(1, 2), "remove", fmt.Sprint("spare-", first+i))
		}
	}
	moveOn(1)
	l.Fault(scenario.Start, away)
	stuck := func(s api.Status) bool { return s.Position == 1 && rig.HasWarning(s, "newer qmesh") }
	l.WaitStatus("each old device stays below it, and says so", 20*time.Second, stuck, old...)
	noticed := time.Now()

	// They obey a removal, even one that was logged while they were all off.
	rig.Enact(l, desk, rig.AdminRange(1, 2), "remove", "spare-36")
	l.WaitStatus("they bar a key", 10*time.Second, func(s api.Status) bool { return slices.Contains(s.Barred, "spare-36") }, old...)
	l.Fault(scenario.Steal, thief)
	for _, to := range []string{awake, asleep} {
		l.Wait("the thief gets through", 10*time.Second, func() bool { _, heard := l.Probes(thief, to); return heard > 0 })
	}
	l.Fault(scenario.Withhold, thief)
	l.Fault(scenario.Stop, old...)
	rig.Enact(l, desk, rig.AdminRange(1, 2), "remove", thief)
	moveOn(41)
	time.Sleep(8 * time.Second) // until nobody repeats the order
	restarted := record.Now()
	l.Fault(scenario.Start, old...)
	l.WaitStatus("they bar the thief", 30*time.Second, func(s api.Status) bool { return stuck(s) && slices.Contains(s.Barred, thief) }, old...)
	rig.WantTunnel(t, l, awake, asleep)
	if slices.ContainsFunc(rig.EventsOfKind(l, asleep, record.Heard), func(e record.Event) bool { return e.Peer == thief && e.At > restarted }) {
		t.Error("the old device heard the thief after its restart")
	}

	for _, device := range old {
		if most, left := 2*time.Minute-time.Since(noticed), l.Status(device).LeaseLeft; left > most.Seconds() {
			t.Errorf("%s has renewed: it has %.1f s left, and not %v", device, left, most)
		}
	}
	rig.SleepFor(l, 2*time.Minute, old...)
	l.Fault(scenario.Resume, old...)
	l.WaitStatus("their leases lapse", 15*time.Second, func(s api.Status) bool { return stuck(s) && rig.HasWarning(s, "has lapsed") }, old...)
	rig.WantNoTunnel(t, l, awake, "clinic1-1")
	install(newer, "clinic4-1") // its gateway is old, and cannot grant

	install(newer, old...)
	install(newer, newcomer)
	l.Settle()
	rig.WantTunnel(t, l, awake, newcomer)
	l.Wait("the last gateway has the whole log", 20*time.Second, func() bool { return l.Try(oldGateway, "log", "verify").Exit == 0 })

	// Once a device has accepted such an entry, the old release will not run on its disk.
	l.Fault(scenario.Stop, awake)
	l.Install("", awake)
	wantNeedsUpgrade(t, l, awake, "an accepted entry of a later format")
	install(newer, awake)
	l.Finish(check.OneChain, check.NeverLost, check.CutOff, check.Resume)
}

// A later version of a record has fields that this release does not know.
func TestEveryStoredRecordOfALaterVersionIsNamed(t *testing.T) {
	l := labtest.Start(t, `{seed: 82, lease: 48h, sites: [{name: clinic, count: 4, devices: 2}]}`)
	const gateway = "clinic4-gateway"
	l.Fault(scenario.Stop, "clinic3-gateway") // so that it has to vote
	l.Remove("clinic4-1")
	l.WaitStatus("it has the secret", 10*time.Second, func(s api.Status) bool { return s.SecretEpoch == 1 }, gateway)
	l.Fault(scenario.Stop, gateway)
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	name := filepath.Join(l.StateDir(gateway), store.DatabaseFile)
	good, err := os.ReadFile(name)
	must(err)
	for _, prefix := range []string{"ch", "seal/", "lease/", "secret/"} {
		db, err := store.Open(name, 0, func(uint64, error) {})
		must(err)
		for pair, err := range db.Scan(prefix) {
			var fields map[int]cbor.RawMessage
			must(err)
			must(cbor.Unmarshal(pair.Value, &fields))
			fields[1], fields[99] = wire.Encode(2), wire.Encode("later")
			db.Write(store.Batch{pair.Key: wire.Encode(fields)}, 1)
		}
		must(db.Close())
		wantNeedsUpgrade(t, l, gateway, "a later record "+prefix)
		must(os.WriteFile(name, good, 0o600))
	}
}
