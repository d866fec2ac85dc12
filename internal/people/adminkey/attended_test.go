package adminkey

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAnAgentOfTheLastReleaseIsToldFromOneOfThis(t *testing.T) {
	k := &Key{path: filepath.Join(t.TempDir(), "admin")}
	old := k.agentLock(runs, os.O_RDWR|os.O_CREATE)
	if err := old.Lock(); err != nil || !k.HasOldAgent() {
		t.Fatalf("the old agent is not seen: %v", err)
	}
	if err := old.Unlock(); err != nil || k.HasOldAgent() {
		t.Fatalf("it is seen once it has stopped: %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- k.Attend(ctx) }()
	for !k.Attended() {
		time.Sleep(time.Millisecond)
	}
	if k.HasOldAgent() {
		t.Error("a new agent is taken for an old one")
	}
	stop()
	if err := <-done; err != nil || k.Attended() {
		t.Errorf("it still runs: %v", err)
	}
}
