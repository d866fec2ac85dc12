package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/network/directory"
)

// A hub's weight defaults to its uplink in Mbit/s, but no higher than widestWeight, or one hub's own claim could draw every caller.
const usualWeight, widestWeight = 20, 200

func (a *app) hubCommand() *cobra.Command {
	remove := a.proposing(&cobra.Command{
		Use:               "remove DEVICE...",
		Short:             "Propose taking hubs off the list; they stay vouchers",
		Example:           "  qmesh hub remove clinic-a-gateway --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(r *roster.Roster, args []string) (c roster.Change, err error) {
		c.DropHubs, err = a.findDevices(r, args)
		return c, err
	})
	return family("hub", "List the hubs, or propose changing them",
		`Hubs are the vouchers that anyone can reach. Once the log lists some, every device
works out from that list which ones to call, and turns to unlisted hubs last. A listed hub
can change its address with no quorum. The list needs format 6.`, a.hubListCommand(), a.hubAddCommand(), remove)
}

// A hubRequest holds the flags of "hub add".
type hubRequest struct {
	all       bool
	endpoints []string
	weight    uint32
}

func (a *app) hubAddCommand() *cobra.Command {
	var want hubRequest
	cmd := a.signing(&cobra.Command{
		Use:   "add {DEVICE...|--all}",
		Short: "Propose listing hubs, or changing their listings",
		Long: `Propose listing vouchers as hubs. Each is listed at the endpoints in its own record, with
its --uplink in Mbit/s as its weight, up to 200, or with 20 if it gives none. A hub that is
listed already keeps its weight. Devices choose hubs in proportion to their weights.`,
		Example:           "  qmesh hub add --all --key admin1.key\n  qmesh hub add cloud-1 --endpoint hub1.example.org:41820 --weight 500 --key admin1.key",
		ValidArgsFunction: a.completeDevices,
		PreRunE:           func(cmd *cobra.Command, args []string) error { return want.check(args, cmd.Flags().Changed("weight")) },
	}, func(ctx context.Context, s *sitting, args []string) error {
		return s.proposeBuilt(ctx, func(r *roster.Roster) (c roster.Change, err error) {
			c.AddHubs, err = s.listings(ctx, r, args, want)
			return c, err
		})
	})
	cmd.Flags().BoolVar(&want.all, "all", false, "list every voucher whose record says that anyone can reach it")
	cmd.Flags().StringArrayVar(&want.endpoints, "endpoint", nil, "list the one device at this `HOST:PORT` or tcp://HOST:PORT; repeatable")
	cmd.Flags().Uint32Var(&want.weight, "weight", 0, "give each of them this `WEIGHT`")
	return cmd
}

func (want *hubRequest) check(devices []string, weighed bool) error {
	switch {
	case want.all == (len(devices) > 0):
		return usagef("name the devices, or give --all")
	case len(want.endpoints) > 0 && len(devices) != 1:
		return usagef("--endpoint is for one device at a time")
	case weighed && (want.weight < 1 || want.weight > roster.MaxHubWeight):
		return usagef("--weight is between 1 and %d", roster.MaxHubWeight)
	}
	return directory.CheckAddrs(want.endpoints)
}

var errNoHub = errors.New("no record of it here says that anyone can reach it")

// listings returns those that differ from the log's. With --all it passes over the vouchers that are no hubs.
func (s *sitting) listings(ctx context.Context, r *roster.Roster, devices []string, want hubRequest) (hubs []roster.Hub, err error) {
	keys, err := s.findDevices(r, devices)
	if err != nil {
		return nil, err
	}
	if want.all {
		keys = lists.Filter(r.Authority().Vouchers, r.Has)
	}
	for _, key := range keys {
		if seated := s.view.Saved().Authority().IsVoucher(key); !seated && r.Authority().IsVoucher(key) {
			return nil, withNext(fmt.Errorf("the change that makes %s a voucher still waits", r.Label(key)), "see 'qmesh pending', and run this again once that is accepted")
		} else if !seated {
			return nil, withNext(fmt.Errorf("%s is no voucher, so it cannot be a hub", r.Label(key)), "run 'qmesh voucher add %s' first", r.Label(key))
		}
		listed, _ := r.Hub(key)
		h, err := s.listing(ctx, key, listed, want)
		switch {
		case want.all && (errors.Is(err, errNoHub) || h.Equal(listed)):
		case err != nil:
			return nil, withNext(fmt.Errorf("%s: %w", r.Label(key), err), "run this at a running voucher once someone has called that device, or give its --endpoint")
		default:
			hubs = append(hubs, h)
		}
	}
	if len(hubs) == 0 {
		return nil, withNext(errors.New("this device knows of no hub that the log does not list as it is"), "see 'qmesh hub list'")
	}
	return hubs, nil
}

func (s *sitting) listing(ctx context.Context, key wire.Key, listed roster.Hub, want hubRequest) (roster.Hub, error) {
	known, err := s.svc.Endpoints(ctx, key.String())
	h := roster.Hub{Key: key, Endpoints: want.endpoints, Weight: cmp.Or(want.weight, listed.Weight, weightOf(known.UplinkKbits))}
	switch {
	case len(h.Endpoints) > 0:
		return h, nil
	case err == nil && known.Hub && len(hubEndpoints(known)) > 0:
		h.Endpoints = hubEndpoints(known)
		return h, nil
	case len(listed.Endpoints) > 0:
		h.Endpoints = listed.Endpoints
		return h, nil
	}
	return h, cmp.Or(err, errNoHub)
}

func weightOf(uplinkKbits uint32) uint32 {
	if uplinkKbits == 0 {
		return usualWeight
	}
	return min(max(uplinkKbits/1000, 1), widestWeight)
}

// hubEndpoints returns those that a device announces, or else its own addresses, and of those the public ones if it has any.
func hubEndpoints(known api.Endpoints) []string {
	if len(known.Announced) > 0 {
		return known.Announced
	}
	own := lists.Filter(known.Own, func(at netip.AddrPort) bool { return at.Addr().IsGlobalUnicast() && !at.Addr().IsPrivate() })
	if len(own) == 0 {
		own = known.Own
	}
	return lists.Map(own[:min(len(own), roster.MaxHubEndpoints)], netip.AddrPort.String)
}

type hubRow struct {
	Name      string   `json:"name"`
	Key       wire.Key `json:"key"`
	Weight    uint32   `json:"weight"`
	Endpoints []string `json:"endpoints"`
	// Unused says why no device uses the hub.
	Unused string `json:"unused,omitempty"`
}

func hubRows(l *chain.Ledger) []hubRow {
	r, rows := l.Roster(), []hubRow{}
	for _, h := range r.Hubs() {
		row := hubRow{Name: r.Label(h.Key), Key: h.Key, Weight: h.Weight, Endpoints: h.Endpoints}
		if l.Barred(h.Key) {
			row.Unused = "removed"
		} else if !r.Authority().IsVoucher(h.Key) {
			row.Unused = "no voucher"
		}
		rows = append(rows, row)
	}
	lists.Sort(rows, func(x, y hubRow) int { return strings.Compare(x.Name, y.Name) })
	return rows
}

func (a *app) hubListCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use: "list", Short: "List the hubs that the log names", Example: "  qmesh hub list", Args: operands(),
		RunE: a.onLedger(func(l *chain.Ledger, _ []string) error {
			rows := hubRows(l)
			return report(a, rows, func() {
				if len(rows) == 0 {
					a.notef("The log lists no hub, so devices find the hubs by those hubs' own records. 'qmesh hub add --all' lists them.")
					return
				}
				t := newTable(a.Stdout, "NAME", "KEY", "WEIGHT", "ENDPOINTS")
				for _, row := range rows {
					weight := strconv.Itoa(int(row.Weight))
					if row.Unused != "" {
						weight = "unused: " + row.Unused
					}
					t.row(row.Name, row.Key.Short(), weight, strings.Join(row.Endpoints, " "))
				}
				t.flush()
			})
		}),
	})
}
