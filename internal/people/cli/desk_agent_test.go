package cli

import (
	"os"
	"strings"
	"testing"

	"qmesh/internal/people/passkey"
)

func TestANewBrowserFailsWhileAnAgentsPasskeyWouldStay(t *testing.T) {
	a := &app{state: t.TempDir()}
	if err := a.passkeyStays(deskOptions{}); err != nil {
		t.Errorf("with no agent: %v", err)
	}
	if a.passkeyStays(deskOptions{agent: true}) == nil {
		t.Error("it passes for an agent that it does not install")
	}
	if err := os.WriteFile(passkey.Socket(a.state), nil, 0o600); err != nil { // as an agent leaves it, even once stopped
		t.Fatal(err)
	}
	for _, o := range []deskOptions{{}, {install: true}} {
		if err := a.passkeyStays(o); err == nil || !strings.Contains(failureLine(err), "qmesh agent pair") {
			t.Errorf("%+v: %v", o, err)
		}
	}
	if err := a.passkeyStays(deskOptions{install: true, agent: true}); err != nil {
		t.Errorf("when it pairs the agent anew: %v", err)
	}
}
