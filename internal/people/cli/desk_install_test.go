package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"qmesh/internal/people/desk"
)

// Each restart of a unit starts what it wants, and a desk restarts every few seconds while the daemon is stopped.
func TestNoUnitStartsADaemonThatWasStopped(t *testing.T) {
	units, err := filepath.Glob("../../../packaging/deb/*.service")
	if err != nil || len(units) == 0 {
		t.Fatalf("no units: %v", err)
	}
	starts := regexp.MustCompile(`(?m)^(Wants|Requires|BindsTo|Upholds)=(.* )?qmesh\.service\b`)
	for _, name := range units {
		if unit, err := os.ReadFile(name); err != nil || starts.Match(unit) {
			t.Errorf("%s starts the daemon, or gave %v", name, err)
		}
	}
}

// A desk's view of the state directory is made of mounts, which a restore leaves on the files that it replaced.
func TestEachStartOfTheDaemonRestartsARunningDesk(t *testing.T) {
	restarts := regexp.MustCompile(`(?m)^ExecStartPost=.*systemctl --no-block try-restart qmesh-desk\.service$`)
	if unit, err := os.ReadFile("../../../packaging/deb/qmesh.service"); err != nil || !restarts.Match(unit) {
		t.Errorf("it does not, or gave %v", err)
	}
}

func TestInstallingThePackageStartsWhatRemovingItStopped(t *testing.T) {
	postinst, err := os.ReadFile("../../../packaging/deb/postinst")
	if err != nil {
		t.Fatal(err)
	}
	const starts = "systemctl start qmesh-guard.service qmesh-guard-watch.service\ninvoke start qmesh.service qmesh-desk.service qmesh-agent.service qmesh-failover.service qmesh-directory.timer\n"
	for name, c := range map[string]struct {
		member, watching bool
		want             string
	}{
		"a first install":              {},
		"an upgrade":                   {member: true, watching: true},
		"an install after its removal": {member: true, want: starts},
	} {
		dir := t.TempDir()
		standIns := fmt.Sprintf(`getent() { :; }
			invoke() { [ $1 = start ] && echo invoke "$@"; } # a restart fails, as where the database is damaged
			systemctl() { case $1 in start) echo systemctl "$@";; is-active) %v;; esac; }
			! %v || touch fence
			`, c.watching, c.member)
		script := strings.NewReplacer("/var/lib/qmesh", ".", "/run/systemd/system", ".", "deb-systemd-invoke", "invoke").Replace(string(postinst))
		cmd := exec.Command("sh", "-c", standIns+script, "postinst", "configure", "1.0")
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil || string(out) != c.want {
			t.Errorf("%s ran %q, and gave %v", name, out, err)
		}
	}
}

func TestAnotherProgramIsNotTakenForTheDesk(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer other.Close()
	site, err := desk.NewSite("http://localhost:8700")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err != nil || awaitDesk(ctx, site, other.Listener.Addr().String()) == nil {
		t.Errorf("it was, or the site gave %v", err)
	}
}
