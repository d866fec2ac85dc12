package linuxfw

import (
	"os"
	"strings"
	"testing"

	"github.com/google/nftables"
)

func TestTheManualHasUfwForwardBothWays(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/reference/guards.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range probes {
		line := "`ufw " + strings.ReplaceAll(p.ufw, "IF", "qmesh0") + "`"
		if p.hook == nftables.ChainHookForward && !strings.Contains(string(manual), line) {
			t.Errorf("it lacks %s", line)
		}
	}
}
