package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/failover"
	"qmesh/internal/device/gateway/pair"
)

func (a *app) failoverCommand() *cobra.Command {
	var here bool
	cmd := &cobra.Command{
		Use:   "failover",
		Short: "Move a LAN address between a gateway and its standby",
		Long: `Runs keepalived, so that the address which a gateway shares with its standby is on
the one that works. Keep it running on both, beside the daemon, from which it takes
all its settings. The package runs it as qmesh-failover.service. It needs Linux,
keepalived, and root or both CAP_NET_ADMIN and CAP_NET_RAW.`,
		Example: "  sudo qmesh failover",
		Args:    operands(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := store.LoadIdentity(a.state); err != nil {
				return err
			}
			if !here {
				return failover.Run(cmd.Context(), a.state, a.Stderr)
			}
			err := pair.SaveHome(a.state)
			if err == nil {
				a.notef("Restart the daemon. This machine then takes its present LAN for its clinic's.")
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&here, "here", false, "only record that this machine is on its clinic's LAN, where no partner is left to prove it")
	return cmd
}

// pairing finds the gateway that a device is to stand by for. Clinics may have the same numbers, so only its home network counts.
func (s *sitting) pairing(ctx context.Context, r *roster.Roster, standby *roster.Member, subnets []netip.Prefix, addresses []string) (*roster.Pairing, error) {
	i := slices.IndexFunc(r.Routers(), func(m *roster.Member) bool { return m.In(standby.Networks[0]) && slices.Contains(m.Routes, subnets[0]) })
	if i < 0 {
		return nil, withNext(fmt.Errorf("no gateway in %s routes %s", standby.Networks[0], subnets[0]), "see 'qmesh devices', or leave out --standby to make this device the gateway")
	}
	gateway := r.Routers()[i]
	if gateway == standby {
		return nil, withNext(fmt.Errorf("%s is the gateway of %s", gateway.Name, subnets[0]), "name the device that is to stand by for it")
	}
	if others := lists.Without(gateway.Routes, subnets); len(others) > 0 {
		return nil, withNext(fmt.Errorf("a standby carries all that its gateway does, and %s also routes %s", gateway.Name, others[0]), "list every subnet")
	}
	shared, err := parseSet(addresses, netip.ParseAddr)
	if err != nil {
		return nil, usagef("cannot read --address: write it like 192.168.10.2")
	}
	if len(shared) == 0 {
		shared, err = s.presentAddresses(ctx, gateway)
	}
	return &roster.Pairing{Gateway: gateway.Key, Shared: shared}, err
}

// presentAddresses returns those by which machines and phones know a gateway now: what it shares already, or else its own in its subnets.
func (s *sitting) presentAddresses(ctx context.Context, gateway *roster.Member) (found []netip.Addr, _ error) {
	if len(gateway.Shared) > 0 {
		return gateway.Shared, nil
	}
	endpoints, err := s.svc.Endpoints(ctx, gateway.Key.String())
	for _, own := range endpoints.Own {
		if gateway.Routing(own.Addr()) && !slices.Contains(found, own.Addr()) {
			found = append(found, own.Addr())
		}
	}
	if found == nil {
		return nil, withNext(errors.Join(fmt.Errorf("the address of %s in its subnet is not known here", gateway.Name), err),
			"pass --address with the one that machines and phones know it by")
	}
	return found, nil
}
