package independent

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

var fleet = flag.Bool("fleet", false, "also play the stories of lone laptops, large removals, leavers and codes")

func newFleetWorld(t *testing.T) *world {
	if !*fleet {
		t.Skip("needs -fleet")
	}
	w := newFeatureWorld(t)
	if *withLiar {
		w.addLiar()
	}
	return w
}

// roamer makes a laptop that is alone behind a NAT of its own.
func (w *world) roamer(name, nat, network string) (*device, *site) {
	s := w.newLAN(name+"-wifi", nat)
	return w.add(w.plug(s, name), place{Site: s.name}, network), s
}

// lossy is a filter that drops one packet in twenty.
const lossy = "numgen random mod 20 != 0 accept;"

// learnAddresses asks a hub, since no command may run on a light device.
func (w *world) learnAddresses() {
	for _, m := range w.members(w.hubs[0]) {
		if i := slices.IndexFunc(w.devices, func(d *device) bool { return d.Name == m.Name }); i >= 0 {
			w.devices[i].address = m.Address
		}
	}
}

// twins returns the seeds of pairs of keys that share their first 28 bits.
func twins(pairs int) (seeds [][2][]byte) {
	seen := map[uint32][]byte{}
	for i := 0; len(seeds) < pairs; i++ {
		seed := sha256.Sum256(fmt.Append(nil, i))
		prefix := binary.BigEndian.Uint32(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:]) >> 4
		if other, ok := seen[prefix]; ok {
			seeds = append(seeds, [2][]byte{other, seed[:]})
		}
		seen[prefix] = seed[:]
	}
	return seeds
}

// join returns the request of a state directory on some device. If there is a seed, the key comes from that.
func (w *world) join(d *device, state string, seed []byte, args ...string) string {
	args = append([]string{"join", "--state", state}, args...)
	request := w.run(d, args...)
	if seed == nil {
		return request
	}
	name := filepath.Join(d.Dir, state, "identity")
	text, err := os.ReadFile(name)
	w.must(err)
	prefix, body, _ := strings.Cut(strings.TrimSpace(string(text)), ":")
	data, err := base64.RawURLEncoding.DecodeString(body)
	w.must(err)
	data = data[:len(data)-crc32.Size]
	copy(data[len("\xa5\x01\x58\x20"):], seed)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	w.must(os.WriteFile(name, []byte(prefix+":"+base64.RawURLEncoding.EncodeToString(data)+"\n"), 0o600))
	return w.run(d, args...)
}

// ghost enrols one device that never runs, with a chosen key.
func (w *world) ghost(name string, seed []byte) {
	hub := w.hubs[0]
	w.change(hub, "add", "--network", "clinic0", w.join(hub, name, seed, w.run(hub, "invite"), "--name", name))
}

// listHubs switches the devices from the hubs' own records to the log's list.
func (w *world) listHubs() {
	for _, d := range w.devices {
		if d.endpoints != nil {
			w.change(w.hubs[0], append([]string{"hub", "add", d.Name}, d.endpoints...)...)
		}
	}
}

// lot has four admins sign the removal of some devices at one desk. It returns the id, and what gives the fifth signature.
func (w *world) lot(desk *device, names ...string) (id string, decide func()) {
	id = w.propose(desk, []int{1, 2, 3, 4}, append([]string{"remove"}, names...)...)
	return id, func() {
		since := w.now()
		w.complete(id, 5, desk)
		w.noteRemoved(desk, since, names...)
	}
}

func (w *world) noteRemoved(desk *device, since time.Duration, names ...string) {
	for _, name := range names {
		w.note(event{Kind: removed, Who: name, Desk: desk.Name, Since: since})
	}
}

// awaitGone waits until a hub's log has dropped some devices, by changes whose ids no command gave.
func (w *world) awaitGone(names ...string) {
	w.t.Helper()
	ns.Eventually(w.t, "the log to drop the leavers", func() error {
		text := w.run(w.hubs[0], "log", "--all")
		if i := slices.IndexFunc(names, func(name string) bool { return !strings.Contains(text, "remove "+name) }); i >= 0 {
			return fmt.Errorf("it keeps %s: %s\n%s", names[i], text, w.run(w.hubs[0], "pending"))
		}
		return nil
	})
	w.allowUnnamed()
}

// allowUnnamed excuses the changes so far that the story could not name. Other rules judge their effects.
func (w *world) allowUnnamed() {
	for _, entry := range w.log(w.hubs[0]) {
		for _, change := range entry.Changes {
			w.note(event{Kind: unsure, Text: change.ID})
		}
	}
}

// webhook gives a device one on its own loopback, and returns what waits for a post with some text.
func (w *world) webhook(d *device) func(text string) {
	l, err := ns.Inside(d.Host, func() (net.Listener, error) { return net.Listen("tcp4", "127.0.0.1:8099") })
	w.must(err)
	server := &http.Server{ReadHeaderTimeout: spread, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.note(event{Kind: ran, Who: "a webhook", Desk: d.Name, Since: w.now(), Text: string(body)})
	})}
	w.closeAtEnd(server)
	go func() { _ = server.Serve(l) }()
	d.flags = append(d.flags, "--notify", "http://127.0.0.1:8099/")
	return func(text string) {
		w.t.Helper()
		ns.Eventually(w.t, "a post of "+text, func() error {
			if len(only(w.snapshot(), func(e event) bool { return e.Who == "a webhook" && strings.Contains(e.Text, text) })) == 0 {
				return errors.New("none came")
			}
			return nil
		})
	}
}

// agent starts an admin's agent, which also serves delegates.
func (w *world) agent(admin int, home *device, flags ...string) *ns.Process {
	p := home.Start(w.command(home, append([]string{"agent", "--delegates", "--yes", "--key", w.key(admin)}, flags...)...)...)
	w.t.Cleanup(func() { w.note(event{Kind: ran, Who: fmt.Sprint("agent", admin), Desk: home.Name, Text: p.Output()}) })
	return p
}

// sync runs the directory's sync on a list of staff.
func (w *world) sync(desk *device, staff ...string) error {
	list := desk.Write("staff.csv", "owner\n"+strings.Join(staff, "\n")+"\n")
	_, err := w.try(helpdesk, desk, "directory", "sync", "--csv", list, "--max-share", "100", "--max-network-share", "100")
	return err
}

// awaitFour waits until one change waits at a desk, with four signatures.
func (w *world) awaitFour(desk *device) {
	w.t.Helper()
	ns.Eventually(w.t, "four signatures at "+desk.Name, func() error {
		if queue := w.pending(desk); len(queue) != 1 || len(queue[0].Signed) != 4 {
			return fmt.Errorf("%+v", queue)
		}
		return nil
	})
}

func (w *world) awaitRunning(d *device) {
	w.t.Helper()
	ns.Eventually(w.t, d.Name+" to run", func() error {
		if !w.status(d).Running {
			return errors.New("it does not")
		}
		return nil
	})
}
