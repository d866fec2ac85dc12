package desks

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

func TestADeviceWhoseGatewayIsSilentIsNeverUnseen(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	forgotten, annex := m.Join("forgotten", "clinic", "--userspace"), m.Join("annex", "annex", "--userspace")
	m.Change("phone", "add", "unused", "--via", "gateway")
	m.Change("phone", "add", "annex-phone", "--via", "annex")
	await := func(want string, flags ...string) {
		t.Helper()
		ns.Eventually(t, want, func() error {
			var devices []api.Device
			var got []string
			if err := json.Unmarshal([]byte(m.Gateway.Qmesh(append([]string{"devices", "--json"}, flags...)...)), &devices); err != nil {
				return err
			}
			for _, d := range devices {
				got = append(got, fmt.Sprintf("%s:%t", d.Name, d.Release != "" && !d.LastSeen.IsZero()))
			}
			if strings.Join(got, " ") != want {
				return fmt.Errorf("got %v", got)
			}
			return nil
		})
	}
	await("annex:true annex-phone:false forgotten:true gateway:true unused:false", "--seen")
	rig.WantText(t, annex.Qmesh("why", "forgotten", "gateway:22"), "the firewall and forwarding of gateway were not checked")
	if out, err := annex.TryQmesh("devices", "--seen"); err == nil {
		t.Errorf("a laptop was told: %s", out)
	}
	await("annex-phone:false", "--unseen", "2s", "--network", "annex")

	forgotten.Daemon.Stop(syscall.SIGTERM)
	annex.Daemon.Stop(syscall.SIGTERM)
	m.Gateway.Daemon.Stop(syscall.SIGTERM)
	m.Gateway.Up()
	m.Gateway.Await("a lease", rig.LeaseValid)
	await("forgotten:true unused:false", "--unseen", "1s", "--network", "clinic")
	if listed := m.Gateway.Qmesh("devices", "--unseen", "1s"); strings.Contains(listed, "annex-phone") || !strings.Contains(listed, "not in ") {
		t.Error(listed)
	}
}

func TestAGatewayThatCrashesDoesNotForgetThatADeviceCameBack(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic", "--userspace")
	await := func(what string, so func(api.Sighting) bool) (s api.Sighting) {
		t.Helper()
		ns.Eventually(t, what, func() error {
			var devices []api.Device
			if err := json.Unmarshal([]byte(m.Gateway.Qmesh("devices", "--json", "--seen")), &devices); err != nil {
				return err
			}
			if s = devices[slices.IndexFunc(devices, func(d api.Device) bool { return d.Name == "laptop" })].Sighting; s.Unseen == nil || !so(s) {
				return fmt.Errorf("got %+v", s)
			}
			return nil
		})
		return s
	}
	restart := func(by syscall.Signal) {
		laptop.Daemon.Stop(syscall.SIGTERM)
		m.Gateway.Daemon.Stop(by)
		m.Gateway.Up()
		m.Gateway.Await("a lease", rig.LeaseValid)
	}
	await("a sighting", func(s api.Sighting) bool { return !s.LastSeen.IsZero() })
	restart(syscall.SIGTERM)
	away := await("a silence", func(s api.Sighting) bool { return *s.Unseen >= 2 })
	laptop.Up("--userspace")
	await("its return", func(s api.Sighting) bool { return s.LastSeen.After(away.LastSeen) })
	restart(syscall.SIGKILL)
	if s := await("an answer", func(api.Sighting) bool { return true }); s.OrLater {
		rig.WantText(t, m.Gateway.Qmesh("devices", "--seen"), " or later")
	} else if !s.LastSeen.After(away.LastSeen) {
		t.Errorf("its return is forgotten, and nothing says so: %+v", s)
	}
}

func TestASilenceStartsAgainOnceAGatewayHasBeenOffItsLAN(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	m.Change("phone", "add", "unused", "--via", "gateway")
	unseen := func() time.Duration {
		var devices []api.Device
		if json.Unmarshal([]byte(m.Gateway.Qmesh("devices", "--json", "--seen")), &devices) != nil || devices[1].Unseen == nil {
			return -1
		}
		return time.Duration(*devices[1].Unseen) * time.Second
	}
	m.Gateway.Plug(ns.NewSwitch(t), "10.9.0.1/24")
	var longest time.Duration
	ns.Eventually(t, "a silence that is shorter than before", func() error {
		now := unseen()
		if now >= 0 && now < longest {
			return nil
		}
		if longest < 3*time.Second && now >= 3*time.Second {
			m.Gateway.Run("ip", "address", "flush", "to", "10.9.0.1/24")
		}
		longest = max(longest, now)
		return fmt.Errorf("it is %v", now)
	})
}
