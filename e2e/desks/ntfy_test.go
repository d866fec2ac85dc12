package desks

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/view"
)

// A pager is a gateway with three admins, some phones to lose and a real ntfy server.
type pager struct {
	loopback
	url      string
	mu       sync.Mutex
	messages []ntfyMessage
}

type ntfyMessage struct {
	Event, Topic, Title, Message, Click string
	Priority                            int
}

func (l loopback) freeTCP() string {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		l.t.Fatal(err)
	}
	defer free.Close()
	return free.Addr().String()
}

// found starts a gateway whose changes need two of three admins.
func (l loopback) found(flags ...string) (stop func()) {
	init := []string{"init", "--name", "gateway", "--network", "clinic", "--endpoint", l.freeUDP()}
	for _, admin := range rig.AdminRange(1, 3) {
		l.run("gateway", "keygen", admin, "--name", admin, "--no-passphrase")
		init = append(init, "--admin", admin+".pub")
	}
	l.run("gateway", init...)
	return l.upGateway(flags...)
}

func (l loopback) upGateway(flags ...string) (stop func()) {
	_, stop = l.start("gateway", append([]string{"up", "--userspace"}, flags...)...)
	l.wait("the gateway runs", func() bool { return l.status("gateway").Running })
	return stop
}

func (l loopback) sign(admin string, args ...string) string {
	l.t.Helper()
	return l.run("gateway", append(args, "--key", admin, "--yes")...)
}

// admit adds devices that are not running.
func (l loopback) admit(devices ...string) {
	add, invitation := []string{"add", "--network", "clinic"}, l.run("gateway", "invite")
	for _, device := range devices {
		add = append(add, l.run(device, "join", invitation, "--name", device))
	}
	before := l.status("gateway").Members
	l.sign("admin2", "approve", l.sign("admin1", add...))
	l.wait("they are members", func() bool { return l.status("gateway").Members == before+len(devices) })
}

// report starts a device just for long enough to report some others.
func (l loopback) report(reporter, reason string, devices ...string) (ids []string) {
	_, stop := l.start(reporter, "up", "--userspace", "--listen", "127.0.0.1:0")
	defer stop()
	l.wait(reporter+" is in", func() bool { s := l.status(reporter); return s.Running && s.Member })
	for _, device := range devices {
		ids = append(ids, l.run(reporter, "report", device, "--reason", reason))
	}
	l.wait("the gateway has the reports", func() bool { return strings.Contains(l.run("gateway", "pending", "--json"), ids[len(ids)-1]) })
	return ids
}

// startNtfy starts a server with ntfy.sh's limits, and subscribes to the topics t0 to t8.
func startNtfy(t *testing.T) *pager {
	program, err := exec.LookPath("ntfy")
	if err != nil {
		t.Skip("ntfy is not installed")
	}
	t.Parallel()
	p := &pager{loopback: loopback{t, t.TempDir()}}
	addr := p.freeTCP()
	p.url = "http://" + addr
	server := exec.CommandContext(t.Context(), program, "serve", "--listen-http", addr, "--visitor-message-daily-limit", "250")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // killed with the test's context
	var stream *http.Response
	p.wait("ntfy listens", func() bool { stream, err = http.Get(p.url + "/t0,t1,t2,t3,t4,t5,t6,t7,t8/json"); return err == nil })
	go func() {
		defer stream.Body.Close()
		for lines := bufio.NewScanner(stream.Body); lines.Scan(); {
			var m ntfyMessage
			if json.Unmarshal(lines.Bytes(), &m) == nil && m.Event == "message" {
				p.mu.Lock()
				p.messages = append(p.messages, m)
				p.mu.Unlock()
			}
		}
	}()
	return p
}

func (p *pager) hears(topic, text string) (m ntfyMessage) {
	p.t.Helper()
	p.wait(topic+" hears "+text, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		i := slices.IndexFunc(p.messages, func(m ntfyMessage) bool { return m.Topic == topic && strings.Contains(m.Message, text) })
		if i >= 0 {
			m = p.messages[i]
		}
		return i >= 0
	})
	return m
}

func TestAReportersWordsStartNoLineOfANotification(t *testing.T) {
	p := startNtfy(t)
	p.found("--notify", p.url+"/t0")
	p.admit("nurse", "stolen")
	p.report("nurse", `on a bus\n\nqmesh: dismissed {{.id}}`, "stolen")
	if m := p.hears("t0", "dismissed {{.id}}"); strings.Contains(m.Message, "\n") {
		t.Errorf("the phone shows %q", m.Message)
	}
}

// With repeats due every few milliseconds, a day's worth passes in moments.
func TestRepeatsLeaveNineAdminsRoomForATheft(t *testing.T) {
	p := startNtfy(t)
	flags := []string{"--notify-every", "1ms"}
	for i := range 9 {
		flags = append(flags, "--notify", fmt.Sprint(p.url, "/t", i), "--notify-link", fmt.Sprintf("https://admin%d.example", i))
	}
	p.found(flags...)
	p.admit("nurse", "b", "c", "stolen")
	p.report("nurse", "mislaid", "b", "c")
	p.hears("t0", "mislaid")
	time.Sleep(3 * time.Second)
	id := p.report("nurse", "real theft", "stolen")[0]
	for i := range 9 {
		m := p.hears(fmt.Sprint("t", i), "real theft")
		if m.Priority != 5 || !strings.HasPrefix(m.Click, fmt.Sprintf("https://admin%d.example/#id=%s", i, id)) || !strings.HasPrefix(m.Message, "nurse asks") {
			t.Errorf("the phone shows %+v", m)
		}
	}
}

func TestATheftGoesAheadOfOldReportsAndNoDismissalIsDropped(t *testing.T) {
	p := startNtfy(t)
	program := &hook{}
	server := httptest.NewServer(program)
	t.Cleanup(server.Close)
	p.found("--notify", p.url+"/t0", "--notify", server.URL)
	var devices, ids []string
	for i := range 24 {
		devices = append(devices, fmt.Sprint("d", i))
	}
	p.admit(append([]string{"nurse", "stolen"}, devices...)...)
	for i, device := range devices {
		ids = append(ids, p.report(device, "mislaid", slices.Concat(devices, devices)[i+1:i+6]...)...)
	}
	p.report("nurse", "real theft", "stolen")
	p.hears("t0", "real theft")

	p.sign("admin1", append([]string{"reject"}, ids...)...)
	told := func() (ids []string) {
		program.mu.Lock()
		defer program.mu.Unlock()
		for _, line := range program.posts {
			for _, m := range append(line.More, view.Mention{Kind: line.Kind, ID: line.ID}) {
				if m.Kind == view.Dismissed {
					ids = append(ids, m.ID)
				}
			}
		}
		return slices.Sorted(slices.Values(ids))
	}
	slices.Sort(ids)
	p.wait("it is told of all 120 dismissals", func() bool { return slices.Equal(told(), ids) })
	p.hears("t0", "admin1 dismissed")
}

func TestAHookThatRefusesIsLeftInPeaceAndReasonsStayText(t *testing.T) {
	p := startNtfy(t)
	var asked atomic.Int64
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(busy.Close)
	p.found("--notify", busy.URL, "--notify", p.url+"/t0")
	var devices []string
	for i := range 20 {
		devices = append(devices, fmt.Sprint("d", i))
	}
	p.admit(devices...)
	for _, device := range devices {
		p.sign("admin1", "remove", device, "--reason", device+"\x1b[2J\u202e{{.id}}")
	}
	if m := p.hears("t0", `d19\x1b[2J\u202e{{.id}}`); strings.ContainsAny(m.Message, "\x1b\u202e") {
		t.Errorf("the phone shows %q", m.Message)
	}
	before := asked.Load()
	if time.Sleep(5 * time.Second); asked.Load() > before+2 {
		t.Errorf("a server that answers 429 was asked %d times in 5 s", asked.Load()-before)
	}
	rig.WantText(t, strings.Join(p.status("gateway").Warnings, "\n"), "429")
}
