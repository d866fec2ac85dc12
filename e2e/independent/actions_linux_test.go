package independent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	ns "qmesh/internal/proof/netnstest"
)

func (w *world) command(d *device, args ...string) []string {
	return append([]string{"QMESH_STATE=state", "GOMAXPROCS=2", cmp.Or(d.patched, d.release, w.program)}, args...)
}

func (w *world) run(d *device, args ...string) string {
	w.t.Helper()
	return d.Run(w.command(d, args...)...)
}

func (w *world) up(devices ...*device) {
	for _, d := range devices {
		d.daemon = d.Start(w.command(d, append([]string{"up", "--json"}, d.flags...)...)...)
		d.logs = append(d.logs, d.daemon)
		if d.light {
			continue
		}
		watch := `until "$0" status --json --state state | grep -q '"running": *true'; do sleep 0.2; done; exec "$0" watch --json --state state`
		d.watches = append(d.watches, d.Start("sh", "-c", watch, cmp.Or(d.patched, d.release, w.program)))
	}
}

// kill is a crash. It returns what starts the daemons again.
func (w *world) kill(devices ...*device) func() { return w.crash(killed, devices...) }

func (w *world) crash(as kind, devices ...*device) func() {
	since := w.now()
	for _, d := range devices {
		if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", d.daemon.PID)); strings.Contains(string(stat), ") Z ") {
			w.note(event{Kind: crashed, Who: d.Name, Text: "wait status" + string(stat[bytes.LastIndexByte(stat, ' '):])})
		}
		d.daemon.Stop(os.Kill)
		if !d.light {
			d.watches[len(d.watches)-1].Stop(os.Kill)
		}
	}
	for _, d := range devices {
		w.noteHead(d)
	}
	return func() {
		w.up(devices...)
		for _, d := range devices {
			w.note(event{Kind: as, Who: d.Name, Since: since})
		}
	}
}

func (w *world) pause(d *device) func() {
	since := w.now()
	w.must(syscall.Kill(d.daemon.PID, syscall.SIGSTOP))
	return func() {
		w.must(syscall.Kill(d.daemon.PID, syscall.SIGCONT))
		w.note(event{Kind: paused, Who: d.Name, Since: since})
	}
}

// backUp copies a device's disk. It returns what crashes the device and starts it on that copy.
func (w *world) backUp(d *device) func() {
	wake := w.pause(d)
	d.Shell("rm -rf backup; cp -a state backup")
	wake()
	return func() {
		start := w.crash(restored, d)
		d.Shell("rm -rf state; cp -a backup state")
		start()
	}
}

// filter has a site's router pass only what some rules accept.
func (s *site) filter(rules string) {
	s.router.Run("nft", `add table ip uplink; delete table ip uplink
		table ip uplink { chain c { type filter hook forward priority -10; policy drop; `+rules+` }; }`)
}

// What a filter may accept.
const (
	everything = "accept;"
	onlyTCP    = "tcp dport 443 accept; tcp sport 443 accept;"
)

// cutOff takes a site's uplink away. It returns what gives some of it back.
func (w *world) cutOff(s *site) func(rules string) {
	s.filter("")
	since := w.now()
	return func(rules string) {
		w.note(event{Kind: cut, Who: s.name, Since: since})
		s.filter(rules)
	}
}

// deafen keeps orders and links from a device, since the shipped program obeys its own removal and a thief's would not.
// It lets in tunnels and the messages of lanes 1 and 2, relayed or not, so the thief can shake hands with a peer that has restarted.
func (w *world) deafen(d *device) func() {
	since := w.now()
	d.deaf = true
	d.Run("nft", `table inet deaf { chain c { type filter hook input priority -10
		iifname != eth0 accept
		meta l4proto != udp drop
		@th,64,8 4 accept
		@th,64,8 0x10 @th,328,8 { 0xa1, 0xa2 } accept
		@th,64,8 0x16 @th,136,8 4 accept
		@th,64,8 0x16 @th,136,8 0x10 @th,400,8 { 0xa1, 0xa2 } accept
		drop
	}; }`)
	return func() {
		d.Run("nft", "delete table inet deaf")
		w.note(event{Kind: deaf, Who: d.Name, Since: since})
	}
}

func (w *world) key(admin int) string { return filepath.Join(w.dir, fmt.Sprint("admin", admin)) }

func (w *world) keygen(admin int) string {
	w.run(w.hubs[0], "keygen", w.key(admin), "--name", fmt.Sprint("admin", admin), "--no-passphrase")
	return w.key(admin) + ".pub"
}

// try runs a command as an admin, and records what came back.
func (w *world) try(admin int, desk *device, args ...string) (string, error) {
	since := w.now()
	command := w.command(desk, append(args, "--yes", "--key", w.key(admin))...)
	printed, err := desk.Try(append([]string{"sh", "-c", `env "$@" 2>told`, "sh"}, command...)...)
	told, _ := os.ReadFile(filepath.Join(desk.Dir, "told"))
	w.note(event{Kind: ran, Who: fmt.Sprint("admin", admin), Desk: desk.Name, Since: since, Text: fmt.Sprintf("%.200q: %s\n%s", args, printed, told)})
	if err != nil {
		return printed, fmt.Errorf("%w%s", err, told)
	}
	return printed, nil
}

// sign repeats a command that is refused, as an admin would whose desk has yet to hear of the change.
func (w *world) sign(admin int, desk *device, args ...string) (printed string) {
	w.t.Helper()
	ns.Eventually(w.t, "a signature", func() (err error) {
		printed, err = w.try(admin, desk, args...)
		return err
	})
	return printed
}

// decide is sign for the signature that has an effect on a device.
func (w *world) decide(effect kind, on *device, admin int, desk *device, args ...string) string {
	w.t.Helper()
	since := w.now()
	printed := w.sign(admin, desk, args...)
	w.note(event{Kind: effect, Who: on.Name, Desk: desk.Name, Since: since})
	return printed
}

// propose has some admins sign a change at one desk, and returns its id.
func (w *world) propose(desk *device, admins []int, args ...string) string {
	w.t.Helper()
	id := w.sign(admins[0], desk, args...)
	for _, admin := range admins[1:] {
		w.sign(admin, desk, "approve", id)
	}
	return id
}

// remove has five admins remove a device at one desk.
func (w *world) remove(d, desk *device, admins ...int) string {
	w.t.Helper()
	id := w.propose(desk, admins[:4], "remove", d.Name)
	w.decide(removed, d, admins[4], desk, "approve", id)
	w.note(event{Kind: approved, Text: id})
	return id
}

// change has the first five admins make a change, and waits for its seal.
func (w *world) change(desk *device, args ...string) {
	w.t.Helper()
	id := w.propose(desk, []int{1, 2, 3, 4, 5}, args...)
	w.note(event{Kind: approved, Text: id})
	w.awaitLogged(desk, id)
}

// awaitLogged waits until a desk has accepted a change. Meanwhile some admins approve it again, in case a race has moved it.
func (w *world) awaitLogged(desk *device, id string, admins ...int) {
	w.t.Helper()
	ns.Eventually(w.t, desk.Name+" to accept "+id, func() error {
		for _, entry := range w.log(desk) {
			for _, change := range entry.Changes {
				if strings.HasPrefix(change.ID, id) {
					return nil
				}
			}
		}
		for _, admin := range admins {
			_, _ = w.try(admin, desk, "approve", id)
		}
		return errors.New(w.run(desk, "pending"))
	})
}

type entry struct {
	Position int
	Hash     string
	Changes  []struct{ ID, Reason string }
}

func (w *world) log(d *device) (entries []entry) {
	w.must(json.Unmarshal([]byte(w.run(d, "log", "--json")), &entries))
	return entries
}
