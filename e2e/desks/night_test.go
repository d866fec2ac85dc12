package desks

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/view"
)

// A night is a clinic whose nine admins have allowed quarantine. Five approve from phones, each through a desk and
// a webhook of their own. A tablet and the nurse's laptop both keep sending to the archive.
type night struct {
	loopback
	phones []*phone
	hooks  []*hook
	// heard counts what the archive has received from each sender.
	heard map[string]*atomic.Int64
}

type hook struct {
	mu    sync.Mutex
	posts []view.Line
}

func (h *hook) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var line view.Line
	h.mu.Lock()
	defer h.mu.Unlock()
	if json.NewDecoder(r.Body).Decode(&line) == nil {
		h.posts = append(h.posts, line)
	}
}

// link waits for a post about an id, and returns where it leads.
func (n *night) link(admin int, kind view.Kind, id string) (link string) {
	n.t.Helper()
	n.wait(fmt.Sprintf("webhook %d gets %s %s", admin, kind, id), func() bool {
		h := n.hooks[admin]
		h.mu.Lock()
		defer h.mu.Unlock()
		i := slices.IndexFunc(h.posts, func(l view.Line) bool { return l.Kind == kind && l.ID == id })
		if i >= 0 {
			link = h.posts[i].Link
		}
		return i >= 0
	})
	return link
}

// change has the four admins with key files sign, and then if need be the first phone.
func (n *night) change(args ...string) {
	n.t.Helper()
	before := n.status("gateway")
	id := n.run("gateway", append(args, "--key", "admin1", "--yes")...)
	for _, admin := range rig.AdminRange(2, min(4, before.Thresholds.K)) {
		n.run("gateway", "approve", id, "--key", admin, "--yes")
	}
	if before.Thresholds.K > 4 {
		n.phones[0].open(n.link(0, view.Waiting, id))
		n.phones[0].Click("Approve")
	}
	n.wait(fmt.Sprint(args[0], " is accepted"), func() bool { s := n.status("gateway"); return s.Position > before.Position && s.Waiting == 0 })
}

func (n *night) join(device string) string {
	return n.run(device, "join", n.run("gateway", "invite"), "--name", device)
}

func (n *night) up(device string, flags ...string) {
	n.start(device, append([]string{"up", "--userspace", "--listen", "127.0.0.1:0"}, flags...)...)
}

// send starts a device that sends to the archive 50 times a second.
func (n *night) send(device string) {
	port := n.freeUDP()
	n.up(device, "--forward", "udp/"+port+"=archive:104")
	conn, err := net.Dial("udp", port)
	if err != nil {
		n.t.Fatal(err)
	}
	go func() {
		for ; n.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = conn.Write([]byte(device)) // it is refused until the daemon listens
		}
		conn.Close()
	}()
}

func (n *night) reaches(device string) {
	n.t.Helper()
	before := n.heard[device].Load()
	n.wait(device+" reaches the archive", func() bool { return n.heard[device].Load() > before+5 })
}

// isShutOut checks that the archive hears nothing from a device, while it hears 50 packets from the nurse.
func (n *night) isShutOut(device string) {
	n.t.Helper()
	n.reaches("nurse")
	before, nurse := n.heard[device].Load(), n.heard["nurse"].Load()
	n.wait("the nurse's traffic goes on", func() bool { return n.heard["nurse"].Load() > nurse+50 })
	if got := n.heard[device].Load() - before; got > 0 {
		n.t.Errorf("the archive took %d packets from %s", got, device)
	}
}

func beginNight(t *testing.T) *night {
	t.Parallel()
	n := &night{loopback: loopback{t, t.TempDir()}, heard: map[string]*atomic.Int64{"tablet": {}, "nurse": {}, "spare": {}}}
	d, endpoint := newDesks(t, n.serve), n.freeUDP()
	init := []string{"init", "--name", "gateway", "--network", "clinic", "--endpoint", endpoint}
	for _, admin := range rig.AdminRange(1, 4) {
		n.run("gateway", "keygen", admin, "--name", admin, "--no-passphrase")
		init = append(init, "--admin", admin+".pub")
	}
	n.run("gateway", init...)
	n.start("gateway", "up", "--userspace")
	n.wait("the gateway runs", func() bool { return n.status("gateway").Running })

	add := []string{"add", "--network", "clinic", n.join("archive"), n.join("nurse")}
	for i := range 5 {
		add = append(add, n.join(fmt.Sprint("desk", i)))
	}
	n.change(add...)
	n.change("add", "--network", "clinic", "--tag", "mobile", n.join("tablet"))
	n.change("set", "quarantine", "1", "--tag", "mobile")

	archive, err := net.ListenPacket("udp", "127.0.0.1:0")
	d.must(err)
	t.Cleanup(func() { archive.Close() })
	go func() {
		for packet := make([]byte, 100); ; {
			size, _, err := archive.ReadFrom(packet)
			if err != nil {
				return
			}
			n.heard[string(packet[:size])].Add(1)
		}
	}()
	n.up("archive", "--expose", "udp/104="+archive.LocalAddr().String())
	n.send("nurse")
	n.send("tablet")

	for i, admin := range rig.AdminRange(5, 9) {
		device, s, h := fmt.Sprint("desk", i), d.site("approve."+admin+".test"), &hook{}
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		n.up(device, "--notify", server.URL, "--notify-link", s.url)
		n.wait(device+" is in", func() bool { s := n.status(device); return s.Running && s.Member })
		n.hooks, n.phones = append(n.hooks, h), append(n.phones, d.pair(admin, device, s, ""))
		n.change("admin", "add", n.phones[i].request)
	}
	if s := n.status("gateway"); len(s.Admins) != 9 || s.Thresholds.K != 5 {
		t.Fatalf("a change needs %d of %v", s.Thresholds.K, s.Admins)
	}
	n.reaches("tablet")
	return n
}

// tap is an admin's two taps: on the notification, and on a button.
func (n *night) tap(admin int, id, button string) *phone {
	n.t.Helper()
	p := n.phones[admin]
	p.open(n.link(admin, view.Waiting, id))
	p.See("Remove tablet", "taken from the front desk")
	p.Shoot(fmt.Sprint("night-", admin))
	p.Click(button)
	return p
}

func TestFromANursesCallToAReplacement(t *testing.T) {
	n := beginNight(t)
	called := time.Now()
	report := n.run("nurse", "report", "tablet", "--reason", "taken from the front desk")
	for admin := range n.hooks {
		n.link(admin, view.Waiting, report)
	}
	t.Logf("five webhooks had the report after %v", time.Since(called))
	n.reaches("tablet")

	first := n.tap(0, report, "Approve the removal")
	first.See("Suspended", "Signed by 1 of the 5")
	t.Logf("one admin had suspended the tablet after %v", time.Since(called))
	first.Shoot("night-suspended")
	n.isShutOut("tablet")
	progress := []string{1: "Signed by 2", "Signed by 3", "Signed by 4", "tablet is cut off"}
	for admin := 1; admin < 5; admin++ {
		if slices.Contains(n.status("archive").Barred, "tablet") {
			t.Fatalf("%d signatures removed it", admin)
		}
		n.tap(admin, report, "Approve the removal").See(progress[admin])
	}
	first.See("tablet is cut off at 8 of 8 devices")
	t.Logf("it was cut off everywhere after %v", time.Since(called))
	n.isShutOut("tablet")

	n.wait("the removal is logged", func() bool { return strings.Contains(n.run("gateway", "log"), "remove tablet") })
	n.run("gateway", "receipts", "tablet", "--report", "theft.txt")
	record := n.run("auditor", "receipts", "verify", "theft.txt", "--log", n.status("gateway").Log.String(), "--json")
	rig.WantText(t, record, append(rig.AdminRange(5, 9), "taken from the front desk", "nurse", "archive")...)

	n.change("add", n.join("spare"), "--replace", "tablet")
	n.send("spare")
	n.reaches("spare")
	rig.WantText(t, n.run("archive", "devices", "--tag", "mobile"), "spare")
}

func TestAFalseAlarmCostsNoDevice(t *testing.T) {
	n := beginNight(t)
	report := n.run("nurse", "report", "tablet", "--reason", "taken from the front desk")
	n.tap(0, report, "Approve the removal").See("Suspended")
	n.isShutOut("tablet")

	// It was in a drawer.
	n.phones[0].Click("Take my approval back")
	n.reaches("tablet")
	for admin := range n.hooks {
		n.link(admin, view.Dismissed, report)
	}
	n.phones[1].open(n.link(1, view.Waiting, report))
	n.phones[1].See("Nothing waits for you")

	// Another is dismissed before anyone has signed.
	report = n.run("archive", "report", "tablet", "--reason", "taken from the front desk again")
	n.tap(2, report, "It is a false alarm")
	n.link(3, view.Dismissed, report)
	n.reaches("tablet")
	n.change("edit", "tablet", "--tag", "found") // and nothing is left in the way of the log
}
