package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/device/api"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
)

func (a *app) guardCommand() *cobra.Command {
	var watch, remove bool
	cmd := &cobra.Command{
		Use:   "guard",
		Short: "Refuse mesh traffic while no daemon runs",
		Long: `Sets the routes and packet filter that keep mesh traffic from leaving in the clear,
from what the daemon last saved. The package runs it at boot, before the network.
It needs root or CAP_NET_ADMIN on Linux, and an administrator on Windows, where
the guards last through a reboot by themselves. macOS has none.`,
		Example: "  sudo qmesh guard\n  sudo qmesh guard --remove",
		Args:    operands(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if remove {
				return guard.Remove()
			}
			if watch {
				return a.keepGuard(cmd.Context())
			}
			saved, unread := fence.Load(a.state)
			if unread != nil {
				unread = withNext(unread, "start the daemon, which writes it afresh")
			} else if saved.Empty() {
				a.notef("Nothing to guard: %s holds no device, or one that runs in userspace.", a.state)
			}
			settings, err := hostconf.Load(a.state) // without them the guards are only stricter
			return errors.Join(unread, guard.Raise(saved, settings), err)
		},
	}
	cmd.Flags().BoolVar(&watch, "watch", false, "keep running, and repair the guards whenever the daemon is not there to")
	cmd.Flags().BoolVar(&remove, "remove", false, "take the guards down, so that mesh addresses are routed like any others")
	cmd.MarkFlagsMutuallyExclusive("watch", "remove")
	return cmd
}

func (a *app) keepGuard(ctx context.Context) error {
	var saved netplan.Fence
	var unread, told []string
	local := hostconf.File{Dir: a.state}
	return guard.Watch(ctx, func() (netplan.Fence, hostconf.Settings) {
		next, err := fence.Load(a.state)
		if err == nil || saved.Empty() {
			saved = next
		}
		unread = nil
		if err != nil {
			unread = append(unread, err.Error())
		}
		settings, err := local.Read()
		if err != nil {
			unread = append(unread, err.Error())
		}
		return saved, settings
	}, func(warnings []string) {
		warnings = append(warnings, unread...)
		for _, text := range warnings {
			if !slices.Contains(told, text) {
				a.notef("qmesh: %s", text)
			}
		}
		told = warnings
	})
}

func (a *app) signInCommand() *cobra.Command {
	var s api.SignIn
	var ports []uint
	cmd := &cobra.Command{
		Use:   "sign-in [ADDRESS]",
		Short: "Open a hotel's sign-in page, whose address is one of the mesh's",
		Long: `Lets web connections to one address go to the local network, outside the tunnel,
for a few minutes. With no address it takes the router's. It ends by itself, and
sooner if this machine changes networks or the daemon stops. If names do not
resolve there either, see 'qmesh local dns'.`,
		Example: "  sudo qmesh sign-in\n  sudo qmesh sign-in 192.168.10.5 --port 8080",
		Args:    operands("[ADDRESS]"),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) (err error) {
			if len(args) > 0 {
				if s.Host, err = netip.ParseAddr(args[0]); err != nil {
					return usageError{fmt.Errorf("cannot read the address %.80q: write it like 192.168.10.1", args[0])}
				}
			}
			for _, port := range ports {
				s.Ports = append(s.Ports, uint16(min(port, math.MaxUint16)))
			}
			host, err := svc.SignIn(ctx, s)
			if err == nil && s.For > 0 {
				a.notef("For %v, TCP to %s on ports %v goes to the local network in the clear, and not to the mesh. Sign in now.", s.For, host, ports)
			}
			return err
		}),
	}
	cmd.Flags().UintSliceVar(&ports, "port", []uint{80, 443}, fmt.Sprintf("the page's TCP `PORTS`, at most %d", guard.MaxSignInPorts))
	cmd.Flags().DurationVar(&s.For, "for", 5*time.Minute, fmt.Sprintf("keep it open for `TIME`, at most %v; 0 closes it now", guard.MaxSignIn))
	return cmd
}
