package admins

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// A history is streamed, so its gateway can die at any byte. What arrived must not pass for the whole.
func TestAnAuditIsWholeOrFailsWhenItsGatewayDies(t *testing.T) {
	l := labtest.Start(t, `{seed: 1150666, history: {entries: 5000, authority: 5}, sites: [{name: clinic, count: 4, devices: 2}], traffic: [{kind: probes}]}`)
	const gateway, tries = "clinic4-gateway", 12
	file := filepath.Join(t.TempDir(), "history.qmesh")
	l.Run(gateway, "export", "--history", file)
	l.Run(gateway, "log", "verify", file)
	read := func() string { data, _ := os.ReadFile(file); return string(data) }
	history, csv := read(), l.Try(gateway, "log", "--csv").Stdout
	if _, rows, _ := strings.Cut(l.Try(gateway, "log", "--csv", "--from", "1").Stdout, "\n"); rows == "" || !strings.HasSuffix(csv, rows) {
		t.Fatal("the streamed log differs from the one read in pages")
	}
	for _, c := range []struct {
		args  []string
		sound func(lab.Result) bool
	}{
		{[]string{"log", "--csv"}, func(r lab.Result) bool { return r.Exit != 0 || r.Stdout == csv }},
		{[]string{"export", "--history", "-"}, func(r lab.Result) bool { return r.Exit != 0 || r.Stdout == history }},
		{[]string{"export", "--history", file}, func(lab.Result) bool { return read() == history }}, // the new export, or the one before
	} {
		began := time.Now()
		l.Run(gateway, c.args...)
		took, failed := time.Since(began), 0
		for try := range tries {
			result := make(chan lab.Result, 1)
			go func() { result <- l.Try(gateway, c.args...) }()
			time.Sleep(took * time.Duration(try) / tries)
			l.Fault(scenario.Kill, gateway)
			r := <-result
			if failed += min(r.Exit, 1); !c.sound(r) {
				t.Errorf("%v exited with %d, and left a part: %s", c.args, r.Exit, r.Stderr)
			}
			l.Fault(scenario.Start, gateway)
		}
		t.Logf("%v failed in %d tries of %d", c.args, failed, tries)
	}
	l.Finish(check.Resume)
}
