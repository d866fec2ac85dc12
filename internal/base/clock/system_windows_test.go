package clock

import (
	"errors"
	"testing"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

func TestTheBootIDLastsForOneBoot(t *testing.T) {
	id := System{}.Machine().BootID
	if again := (System{}).Machine().BootID; id == "" || again != id {
		t.Fatalf("the id was %q and then %q", id, again)
	}
	if !windows.GetCurrentProcessToken().IsElevated() {
		t.Skip("the rest needs an administrator")
	}
	// Only under a volatile key is a lasting one refused.
	if _, _, err := registry.CreateKey(registry.LOCAL_MACHINE, bootKey+`\lasting`, registry.READ); !errors.Is(err, windows.ERROR_CHILD_MUST_BE_VOLATILE) {
		t.Errorf("the id would outlast a reboot: %v", err)
	}
}
