package daemon

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/notify"
	"qmesh/internal/device/tunnel"
)

func TestASuspensionMadeWhileTheDaemonIsStoppedIsPosted(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	phone, admin := []wire.Key{m.org.Key("clinic-1-device-1")}, m.org.Admins[0]
	m.org.Append(m.org.Change(roster.Change{
		Edit:       []roster.MemberEdit{{Key: phone[0], Tag: []string{"phone"}}},
		Quarantine: &roster.Quarantine{Signatures: 1, Tags: []string{"phone"}, Most: 3},
	}))
	dir := m.install("clinic-1-gateway")
	command, err := Connect(dir)
	m.must(err)
	for _, b := range []chain.Bundle{
		{Orders: []chain.Order{m.org.Order(phone, admin)}},
		{Withdrawals: []chain.Withdrawal{m.org.Withdrawal(admin, chain.Withdrawal{Serial: 1, Keys: phone})}},
	} {
		b.Log = m.org.Scope.Log
		_, err = command.Import(t.Context(), b.Encode())
		m.must(err)
	}
	m.must(command.Close())

	var mu sync.Mutex
	var posted strings.Builder
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = io.Copy(&posted, r.Body)
	}))
	defer server.Close()
	hook, err := notify.NewHook(server.URL, "")
	m.must(err)
	d, err := Start(Config{Dir: dir, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Tunnel: tunnel.Config{Userspace: true}, Hooks: []notify.Hook{hook}})
	m.must(err)
	defer d.Close()
	m.await("both events are posted", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return strings.Contains(posted.String(), "is suspended") && strings.Contains(posted.String(), "no longer suspended")
	})
}
