package desks

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/incident"
	ns "qmesh/internal/proof/netnstest"
)

// A webhook records what a daemon posts to its own machine.
type webhook struct {
	mu    sync.Mutex
	posts []view.Line
}

const webhookURL = "http://127.0.0.1:8080/admin"

func listenForPosts(t *testing.T, h *ns.Host) *webhook {
	l, err := ns.Inside(h, func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:8080") })
	if err != nil {
		t.Fatal(err)
	}
	w := &webhook{}
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var line view.Line
		if err := json.NewDecoder(r.Body).Decode(&line); err != nil {
			t.Error(err)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.posts = append(w.posts, line)
	})}
	t.Cleanup(func() { server.Close() })
	go server.Serve(l) //nolint:errcheck // it ends only when closed
	return w
}

func (w *webhook) about(kind view.Kind, id string) []view.Line {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.posts), func(l view.Line) bool { return l.Kind != kind || id != "" && l.ID != id })
}

func (w *webhook) await(t *testing.T, kind view.Kind, id string, times int) view.Line {
	t.Helper()
	ns.Eventually(t, fmt.Sprintf("a post of %s %s", kind, id), func() error {
		if got := len(w.about(kind, id)); got < times {
			return fmt.Errorf("got %d, want %d", got, times)
		}
		return nil
	})
	return w.about(kind, id)[0]
}

// fallsSilent waits for a pause longer than the longest between repeats.
func (w *webhook) fallsSilent(t *testing.T) {
	t.Helper()
	ns.Eventually(t, "the repeats to end", func() error {
		before := len(w.about(view.Waiting, ""))
		if time.Sleep(2 * time.Second); len(w.about(view.Waiting, "")) > before {
			return fmt.Errorf("the last was %+v", w.about(view.Waiting, "")[before])
		}
		return nil
	})
}

var notifying = []string{"--notify", webhookURL, "--notify-link", "https://desk.example", "--notify-every", "100ms"}

func TestFromAReportToAVerifiedRecord(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping")
	m := ns.NewMesh(t, 3)
	desk, nurse := m.Join("desk", "office", notifying...), m.Join("nurse", "clinic", "--userspace")
	archive, stolen := m.Join("archive", "clinic"), m.Join("stolen", "clinic")
	hook, watch := listenForPosts(t, desk.Host), desk.Start("sh", "-c", fmt.Sprintf("exec /proc/%d/exe --state state watch --json", desk.Daemon.PID))
	rig.StartPing(t, stolen.Host, archive.Addr)

	began := time.Now()
	id := nurse.Qmesh("report", "stolen", "--reason", "taken from the front desk")
	post := hook.await(t, view.Waiting, id, 1)
	t.Logf("the report reached the webhook in %v", time.Since(began))
	key := stolen.Status().Key
	if post.Device != "stolen" || !strings.Contains(post.Detail, "front desk") || post.Link != "https://desk.example/#id="+id+"&device="+key.String() {
		t.Errorf("the post is %+v", post)
	}
	hook.await(t, view.Waiting, id, 3)
	if n := strings.Count(watch.Output(), `"event":"waiting","id":"`+id); n != 1 {
		t.Errorf("watch shows the report %d times:\n%s", n, watch.Output())
	}
	rig.WantText(t, desk.Qmesh("metrics"), "qmesh_reported_devices 1", "qmesh_waiting_removals 0")
	rig.WantText(t, desk.Daemon.Output(), "level=WARN msg=waiting device=stolen")
	mustEchoPing(t, stolen, archive) // a report blocks nothing

	// It outlasts the reporter and a restart, and the removal goes ahead of an older change.
	m.Sign(0, "edit", "archive", "--tag", "imaging")
	nurse.Daemon.Stop(os.Kill)
	desk.Daemon.Stop(os.Kill)
	desk.Up(notifying...)
	nurse.Up("--userspace")
	hook.await(t, view.Waiting, id, len(hook.about(view.Waiting, id))+1)
	removal := m.Sign(0, "approve", id)
	if post := hook.await(t, view.Waiting, removal, 2); post.Device != "stolen" {
		t.Errorf("the post is %+v", post)
	}
	rig.WantText(t, desk.Qmesh("metrics"), "qmesh_waiting_removals 1")
	if pending := desk.Qmesh("pending"); !strings.HasPrefix(pending, id) || strings.Index(pending, removal) > strings.Index(pending, "imaging") {
		t.Errorf("the report and the removal do not come first:\n%s", pending)
	}
	m.Forget(stolen)
	before := time.Now()
	m.Sign(1, "approve", id)
	rig.Lacks(t, archive, "stolen")
	after := time.Now()
	m.Sign(1, "approve", "--all")
	m.Sign(0, "approve", "--all")
	m.Gateway.Await("the log to take both", func(s api.Status) bool { return s.Waiting == 0 })
	hook.fallsSilent(t)

	// The record is complete though a device has restarted, and a spare was added and left off.
	archive.Daemon.Stop(syscall.SIGTERM)
	archive.Up()
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	m.Gateway.Up()
	spare := m.NewDevice("spare")
	m.Forget(spare)
	m.Change("add", spare.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "spare"), "--network", "annex")
	rig.WantText(t, desk.Qmesh("receipts", "stolen", "--wait", "20s", "--report", "theft.txt"), "cut off at 4 of 4 devices")
	rig.WantText(t, m.Gateway.Qmesh("status", "--sites"), "annex")
	a := verifyRecord(t, spare, filepath.Join(desk.Dir, "theft.txt"), desk.Status())
	if !a.Complete || len(a.Signers) != 2 || len(a.Reports) != 1 || a.Reports[0].Reporter != "nurse" ||
		!strings.Contains(a.Reason, "front desk") || !slices.Equal(a.Joined, []string{"spare"}) {
		t.Errorf("the record says %+v", a)
	}
	for _, at := range []time.Time{a.Reports[0].Time, a.Proposed, a.Signers[0].Time, a.Signers[1].Time} {
		if at.Before(began.Truncate(time.Second)) || at.After(time.Now()) {
			t.Errorf("the night began at %v, and the record has the time %v", began, at)
		}
	}
	for _, r := range a.Receipts {
		heard := r.LastPacket.After(before.Add(-time.Second)) && r.LastPacket.Before(after)
		if heard != (r.Device == "archive") || r.Barred.Before(before.Truncate(time.Millisecond)) || r.Barred.Before(r.LastPacket) {
			t.Errorf("the removal was between %v and %v, and a receipt says %+v", before, after, r)
		}
	}
}

func mustEchoPing(t *testing.T, from, to *ns.Device) {
	t.Helper()
	from.Run("ping", "-c1", "-W10", to.Addr)
}

// verifyRecord checks a record on a machine whose daemon has never run, and that a changed word fails.
func verifyRecord(t *testing.T, auditor *ns.Device, file string, of api.Status) (a incident.Account) {
	t.Helper()
	if err := json.Unmarshal([]byte(auditor.Qmesh("receipts", "verify", file, "--log", of.Log.String(), "--json")), &a); err != nil {
		t.Fatal(err)
	}
	text := auditor.Run("cat", file) + "\n"
	t.Log(text[:strings.Index(text, "-----")])
	if _, err := auditor.TryQmesh("receipts", "verify", auditor.Write("altered", strings.Replace(text, "front desk", "car", 1))); err == nil {
		t.Error("an altered record passed")
	}
	if _, err := auditor.TryQmesh("receipts", "verify", file, "--log", of.Head.String()); err == nil {
		t.Error("the record passed as another log's")
	}
	return a
}

func TestAReportThatIsAFalseAlarm(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 3)
	desk, nurse := m.Join("desk", "office", notifying...), m.Join("nurse", "clinic")
	for i := range 6 {
		m.Change("phone", "add", fmt.Sprint("phone", i), "--via", "gateway")
	}
	id := nurse.Qmesh("report", "phone0")
	desk.Await("a warning", rig.Warns("the webhook at 127.0.0.1:8080 is failing"))
	hook := listenForPosts(t, desk.Host)
	hook.await(t, view.Waiting, id, 1)
	if again := nurse.Qmesh("report", "phone0"); again != id {
		t.Errorf("reporting it again made %s beside %s", again, id)
	}
	m.Sign(0, "approve", "--all")
	if s := m.Gateway.Status(); len(s.Removing) > 0 {
		t.Errorf("approve --all signed the removal of %v", s.Removing)
	}

	ids := []string{id}
	for i := 1; i < 5; i++ {
		ids = append(ids, nurse.Qmesh("report", fmt.Sprint("phone", i)))
	}
	if _, err := nurse.TryQmesh("report", "phone5"); err == nil || !strings.Contains(err.Error(), "over-quota") {
		t.Errorf("a sixth report: %v", err)
	}
	m.Gateway.Await("the reports", func(s api.Status) bool { return len(s.Reported) == 5 })
	m.Sign(1, append([]string{"reject"}, ids[1:]...)...)
	m.Sign(0, "reject", m.Sign(0, "remove", "phone0"))
	if post := hook.await(t, view.Dismissed, id, 1); !strings.Contains(post.Detail, "admin1 dismissed") {
		t.Errorf("the post is %+v", post)
	}
	hook.fallsSilent(t)
	nurse.Await("the dismissals", func(s api.Status) bool { return len(s.Reported) == 0 })
	id = nurse.Qmesh("report", "phone0", "--reason", strings.Repeat("é", reports.MaxReason/2))
	hook.await(t, view.Waiting, id, 1)
	if other := nurse.Qmesh("report", "phone0", "--reason", "still missing"); other == id {
		t.Error("a report in other words was taken for the last")
	} else {
		hook.await(t, view.Waiting, other, 1)
	}
	m.Sign(0, "approve", id) // the longest report fits in the log
}

// A text message or ntfy shows only the detail.
func TestAWebhookSaysWhatAQuarantineDid(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 3)
	hook := listenForPosts(t, m.Join("desk", "office", notifying...).Host)
	m.Change("phone", "add", "phone", "--via", "gateway", "--tag", "phone")
	m.Change("set", "quarantine", "1", "--tag", "phone")
	id := m.Sign(0, "remove", "phone")
	rig.WantText(t, hook.await(t, view.Quarantined, "", 1).Detail, "phone is suspended")
	m.Sign(0, "reject", id)
	rig.WantText(t, hook.await(t, view.Released, "", 1).Detail, "phone is no longer suspended")
}
