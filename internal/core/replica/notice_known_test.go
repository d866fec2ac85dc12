package replica_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
)

// This is expected to fail: it passes while the bug shows. The list outgrows a direct message, and a removed gateway gets no link to fetch it by.
func TestKnownIssueAGatewayAmongAThousandCannotReadItsNotice(t *testing.T) {
	m := newMesh(t, 3, 4)
	hub, removed := m.start(gateway(1)), m.start(gateway(2))
	keys, _ := m.crowd()
	keys = slices.SortedFunc(slices.Values(append(keys, removed.key)), wire.Key.Compare)
	hub.take(m.org.Removal(keys, m.org.Admins[:5]...))
	notice, err := hub.Notice(removed.key)
	if notice == nil {
		t.Fatal("no notice: ", err)
	}
	if _ = removed.hear(hub.key, notice); removed.view.IsBarred(removed.key) {
		t.Error("the gateway knows of its removal")
	}
}
