package cli

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/store"
	"qmesh/internal/device/api"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
)

func (a *app) localCommand() *cobra.Command {
	cmd := family("local", "Say which addresses are the local network's, where the mesh has the same",
		`A home and a clinic can have the same numbers, and qmesh does not guess which you
mean: it keeps the traffic in the mesh. These commands tell it otherwise, for this
machine alone, and last until you take them back. With no command, lists what
you have said.`, a.localDNSCommand(), a.localSubnetCommand())
	cmd.RunE = func(*cobra.Command, []string) error {
		s, err := a.loadLocal()
		if err != nil {
			return err
		}
		return report(a, s, func() { a.printLocal(s) })
	}
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
	return cmd
}

func (a *app) printLocal(s hostconf.Settings) {
	for _, servers := range s.DNS {
		a.printf("dns %s", showHosts(servers))
	}
	for _, subnet := range s.Subnets {
		a.printf("subnet %s %s", showHosts(subnet.Hosts), subnet.Link)
	}
	if len(s.DNS)+len(s.Subnets) == 0 {
		a.notef("Nothing is set. See 'qmesh local --help'.")
	}
}

func (a *app) localDNSCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "dns ADDRESS",
		Short: "Ask a name server on the local network, although the mesh has its address",
		Long: `Lets DNS (ports 53 and 853) for this address go outside the tunnel, on every
network that this machine joins. Give a subnet to allow whichever of the machine's
name servers lie in it. Do not use it for a clinic's own name server: any hotel
could then read and answer those queries.`,
		Example: "  sudo qmesh local dns 192.168.1.1\n  sudo qmesh local dns 192.168.0.0/16\n  sudo qmesh local dns 192.168.1.1 --remove",
		Args:    operands("ADDRESS"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.editLocal(cmd.Context(), args[0], func(s *hostconf.Settings, servers netip.Prefix) (string, error) {
				if remove && !slices.Contains(s.DNS, servers) {
					return "", notLocal(servers)
				}
				if s.DNS = slices.DeleteFunc(s.DNS, func(p netip.Prefix) bool { return p == servers }); remove {
					return "Removed.", nil
				}
				s.DNS = append(s.DNS, servers)
				return fmt.Sprintf("DNS for %s now goes to the local network, outside the tunnel.", showHosts(servers)), nil
			})
		},
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "take it back")
	return cmd
}

func (a *app) localSubnetCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "subnet SUBNET LINK",
		Short: "Name the link that leads to a routed subnet",
		Long: `A gateway needs this if it routes only a part of its LAN, or reaches the subnet by
its default route. It then sends the subnet's traffic, in the clear, by that link
and no other. On Windows, it also stands in for the gateway's proof of
that LAN, so use it there only on a machine that never leaves its clinic.`,
		Example: "  sudo qmesh local subnet 192.168.1.48/28 eth1\n  sudo qmesh local subnet 192.168.1.48/28 --remove",
		Args: func(cmd *cobra.Command, args []string) error {
			if remove {
				return operands("SUBNET", "[LINK]")(cmd, args)
			}
			return operands("SUBNET", "LINK")(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.editLocal(cmd.Context(), args[0], func(s *hostconf.Settings, hosts netip.Prefix) (string, error) {
				same := func(e hostconf.Subnet) bool { return e.Hosts == hosts }
				if remove && !slices.ContainsFunc(s.Subnets, same) {
					return "", notLocal(hosts)
				}
				if s.Subnets = slices.DeleteFunc(s.Subnets, same); remove {
					return "Removed.", nil
				}
				s.Subnets = append(s.Subnets, hostconf.Subnet{Hosts: hosts, Link: args[1]})
				return fmt.Sprintf("%s is now the link for %s.", args[1], showHosts(hosts)), a.checkLocalSubnet(hosts, args[1])
			})
		},
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "take it back")
	return cmd
}

func notLocal(hosts netip.Prefix) error {
	return withNext(fmt.Errorf("%s is not among the settings", showHosts(hosts)), "list them with 'qmesh local'")
}

// checkLocalSubnet refuses an entry that names no LAN, since the guards take the owner's word.
func (a *app) checkLocalSubnet(hosts netip.Prefix, link string) error {
	saved, _ := fence.Load(a.state) // the daemon tells of a damaged one, and writes it afresh
	if netplan.IsDefault(hosts) {
		return fmt.Errorf("%s is too wide for one link, and would send every subnet within it there in the clear: give the routed subnet itself, a /8 at most", hosts)
	}
	if !hosts.Addr().IsGlobalUnicast() {
		return fmt.Errorf("%s cannot be a routed subnet: give one like 192.168.1.0/24", showHosts(hosts))
	}
	for _, pool := range saved.Pools {
		if !saved.Unsure && netplan.Holds(pool.Range, hosts) {
			return fmt.Errorf("%s lies in the mesh's own range, %s: give the subnet by the numbers that it has on its LAN", showHosts(hosts), pool.Range)
		}
	}
	return checkLink(link, saved.Address)
}

func checkLink(name string, meshAddress netip.Addr) error {
	links, err := net.Interfaces()
	if err != nil {
		return err
	}
	var names []string
	for _, link := range links {
		switch {
		case link.Name != name:
			names = append(names, link.Name)
		case link.Flags&net.FlagLoopback != 0:
			return fmt.Errorf("%s is the loopback, which leads to no subnet: name the link that is plugged into that LAN", name)
		case isOurs(link, meshAddress):
			return fmt.Errorf("%s is qmesh's own interface: name the link that is plugged into that LAN", name)
		default:
			return nil
		}
	}
	return fmt.Errorf("this machine has no link called %.40q: it has %s", name, someOf(names, 12))
}

// isOurs knows the tunnel by its address too, since --interface may have given it any name.
func isOurs(link net.Interface, meshAddress netip.Addr) bool {
	addresses, _ := link.Addrs() // a link that has just gone has none
	isMesh := func(a net.Addr) bool { return a.String() == netplan.Single(meshAddress).String() }
	return link.Name == "qmesh0" || link.Name == "qmesh-names" || slices.ContainsFunc(addresses, isMesh)
}

func showHosts(p netip.Prefix) string { return strings.TrimSuffix(p.String(), "/32") }

func parseLocalHosts(text string) (netip.Prefix, error) {
	hosts, err := netip.ParsePrefix(text)
	if !strings.Contains(text, "/") {
		hosts, err = netip.ParsePrefix(text + "/32")
	}
	if err != nil || !hosts.Addr().Is4() {
		return hosts, usageError{fmt.Errorf("cannot read %.80q: write an IPv4 address like 192.168.1.1, or a subnet like 192.168.1.0/24", text)}
	}
	if hosts != hosts.Masked() {
		return hosts, usageError{fmt.Errorf("%s could mean the address %s or the subnet %s: write one of those", hosts, hosts.Addr(), hosts.Masked())}
	}
	return hosts, nil
}

func (a *app) loadLocal() (hostconf.Settings, error) {
	if _, err := store.LoadIdentity(a.state); err != nil {
		return hostconf.Settings{}, err
	}
	return hostconf.Load(a.state)
}

// editLocal saves an edit, and says what it did once a running daemon has put it in force.
func (a *app) editLocal(ctx context.Context, operand string, edit func(*hostconf.Settings, netip.Prefix) (done string, _ error)) error {
	hosts, err := parseLocalHosts(operand)
	if err != nil {
		return err
	}
	s, err := a.loadLocal()
	if err != nil {
		return err
	}
	done, err := edit(&s, hosts)
	if err != nil {
		return err
	}
	if err := s.Save(a.state); err != nil {
		return err
	}
	if c, err := api.Dial(a.state); err == nil {
		defer c.Close()
		_, _ = c.Status(ctx) // it makes the daemon read the file now, and otherwise it does within seconds
	}
	a.notef("%s", done)
	return nil
}
