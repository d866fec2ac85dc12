package main

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"qmesh/internal/people/demo"
)

// TestMain puts this program on the PATH as qmesh.
func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"qmesh": main}) }

// The demo starts twelve real daemons on loopback, so this needs neither root nor any other program.
func TestAStolenPhoneIsCutOffAndNoOtherTunnelLosesAPacket(t *testing.T) {
	var story bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "qmesh", "demo", "--json")
	cmd.Stderr = &story
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &story)
	}
	var got demo.Result
	if err := json.Unmarshal(out, &got); err != nil {
		t.Fatal(err)
	}
	for what, took := range map[string]time.Duration{"removal": got.CutOff, "suspension": got.Suspension} {
		if took <= 0 || took > 30*time.Second {
			t.Errorf("the %s took %v", what, took)
		}
	}
	if got.StolenSent == 0 || got.StolenAccepted != 0 {
		t.Errorf("after the cut-off the phone sent %d packets, and %d were accepted", got.StolenSent, got.StolenAccepted)
	}
	if got.OtherSent == 0 || got.OtherLost != 0 {
		t.Errorf("the other tunnels lost %d of %d packets", got.OtherLost, got.OtherSent)
	}
}
