package cli

import (
	"net/netip"

	"github.com/spf13/cobra"

	"qmesh/internal/roster"
)

func (a *app) editCommand() *cobra.Command {
	var edit roster.MemberEdit
	var via string
	cmd := a.proposing(&cobra.Command{
		Use:   "edit DEVICE...",
		Short: "Propose changing devices' networks, tags or gateway",
		Long: `Propose and sign a change to the networks or tags of devices, and print its id. A
device keeps its address. Networks that are new are created.`,
		Example: `  qmesh edit clinic-a-laptop-2 --join clinic-b --leave clinic-a --key admin1.key
  qmesh edit clinic-a-archive --tag imaging --key admin1.key`,
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(r *roster.Roster, args []string) (c roster.Change, err error) {
		if via != "" {
			gateway, err := a.findDevice(r, via)
			if err != nil {
				return c, err
			}
			edit.Via = gateway.Key
		}
		keys, err := a.findDevices(r, args)
		for _, edit.Key = range keys {
			c.Edit = append(c.Edit, edit)
		}
		return c, err
	})
	cmd.Flags().StringSliceVar(&edit.Join, "join", nil, "put them in a `NET`work; repeatable")
	cmd.Flags().StringSliceVar(&edit.Leave, "leave", nil, "take them out of a `NET`work; repeatable")
	cmd.Flags().StringSliceVar(&edit.Tag, "tag", nil, "give them a `TAG`; repeatable")
	cmd.Flags().StringSliceVar(&edit.Untag, "untag", nil, "take a `TAG` away; repeatable")
	cmd.Flags().StringVar(&via, "via", "", "move WireGuard phones to another `GATEWAY`")
	cmd.MarkFlagsOneRequired("join", "leave", "tag", "untag", "via")
	return cmd
}

func (a *app) routeCommand() *cobra.Command {
	member := func(verb, short string, set func(*roster.MemberEdit, []netip.Prefix)) *cobra.Command {
		return a.proposing(&cobra.Command{
			Use:               verb + " GATEWAY SUBNET...",
			Short:             short,
			Example:           "  qmesh route " + verb + " clinic-a-gateway 192.168.10.0/24 --key admin1.key",
			Args:              operands("GATEWAY", "SUBNET..."),
			ValidArgsFunction: a.completeDevices,
		}, func(r *roster.Roster, args []string) (roster.Change, error) {
			gateway, err := a.findDevice(r, args[0])
			if err != nil {
				return roster.Change{}, err
			}
			subnets, err := parseSet(args[1:], parseSubnet)
			edit := roster.MemberEdit{Key: gateway.Key}
			set(&edit, subnets)
			return roster.Change{Edit: []roster.MemberEdit{edit}}, err
		})
	}
	return family("route", "Propose subnet routes, for machines that can run nothing",
		`Let the members of a gateway's networks reach machines behind it, such as imaging
boxes. "qmesh devices --json" lists the routes in force.`,
		member("add", "Propose routing subnets through a gateway", func(e *roster.MemberEdit, p []netip.Prefix) { e.AddRoutes = p }),
		member("remove", "Propose withdrawing routes", func(e *roster.MemberEdit, p []netip.Prefix) { e.DropRoutes = p }))
}
