package demo

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/device/api"
)

// found sets the co-op up, and returns once all its traffic is flowing.
func (c *coop) found(ctx context.Context) error {
	for _, step := range []func(context.Context) error{c.plan, c.startLog, c.join, c.enrol, c.startTraffic} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// plan names the devices and their flows: a ring in each clinic, one from
// the phone to every other device, and one from its spare to every gateway.
func (c *coop) plan(context.Context) error {
	for i := 1; i <= c.Clinics; i++ {
		clinic := make([]*device, c.Devices)
		for j := range clinic {
			clinic[j] = c.newDevice(fmt.Sprint("clinic-", i), fmt.Sprint("laptop-", j))
		}
		if clinic[0] = c.newDevice(clinic[0].network, "gateway"); i == 1 {
			c.phone = c.newDevice(clinic[0].network, "phone")
			clinic[len(clinic)-1] = c.phone
		}
		c.gateways, c.devices = append(c.gateways, clinic[0]), append(c.devices, clinic...)
		if err := c.planFlows(slices.DeleteFunc(clinic, func(d *device) bool { return d == c.phone })); err != nil {
			return err
		}
		f, err := c.traffic.add(c.spare, c.gateways[i-1])
		if err != nil {
			return err
		}
		c.spared = append(c.spared, f)
	}
	return nil
}

func (c *coop) newDevice(network, kind string) *device {
	name := network + "-" + kind
	return &device{name: name, network: network, dir: c.path(name)}
}

func (c *coop) planFlows(clinic []*device) error {
	for i, d := range clinic {
		f, err := c.traffic.add(c.phone, d)
		if c.stolen = append(c.stolen, f); err == nil && len(clinic) > 1 {
			f, err = c.traffic.add(d, clinic[(i+1)%len(clinic)])
			c.others = append(c.others, f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func adminName(n int) string { return fmt.Sprint("admin", n) }

func (c *coop) startLog(ctx context.Context) error {
	first := c.gateways[0]
	c.Say("Making %d admin keys and a log that needs %d of them, in %s.", admins, quorum, c.dir)
	endpoint, err := first.reserve()
	if err != nil {
		return err
	}
	args := []string{"init", "--name", first.name, "--network", first.network, "--endpoint", endpoint.String()}
	for n := 1; n <= admins; n++ {
		if _, err := c.qmesh(ctx, first, "keygen", adminName(n), "--name", adminName(n), "--no-passphrase"); err != nil {
			return err
		}
		args = append(args, "--admin", adminName(n)+".pub")
	}
	if _, err := c.qmesh(ctx, first, args...); err != nil {
		return err
	}
	return c.admit(ctx, []*device{first}, 1)
}

func leased(s api.Status) bool { return s.Member && s.Lease == api.LeaseValid }

func (c *coop) join(ctx context.Context) error {
	c.Say("Starting %d daemons in %d clinics.", len(c.devices), c.Clinics)
	invitation, err := c.qmesh(ctx, c.gateways[0], "invite")
	if err != nil {
		return err
	}
	joins, joining := errgroup.WithContext(ctx)
	joins.SetLimit(runtime.NumCPU())
	for _, d := range c.devices[1:] {
		joins.Go(func() error { return c.ask(joining, d, invitation) })
	}
	return joins.Wait()
}

// ask makes a device's keys and its request to join.
func (c *coop) ask(ctx context.Context, d *device, invitation string) error {
	endpoint, err := d.reserve()
	if err == nil {
		d.request, err = c.qmesh(ctx, d, "join", invitation, "--name", d.name, "--endpoint", endpoint.String())
	}
	return err
}

// enrol adds every device in one change. The gateways then start, and become
// vouchers in a second change, since a voucher must answer before it is made one.
func (c *coop) enrol(ctx context.Context) error {
	if err := os.WriteFile(c.path("devices.csv"), c.inventory(), 0o600); err != nil {
		return err
	}
	if err := c.change(ctx, "add", "--csv", "devices.csv"); err != nil {
		return err
	}
	if others := c.gateways[1:]; len(others) > 0 {
		if err := c.admit(ctx, others, 1); err != nil {
			return err
		}
		promote := []string{"voucher", "add"}
		for _, d := range others {
			promote = append(promote, d.name)
		}
		if err := c.change(ctx, promote...); err != nil {
			return err
		}
	}
	return c.admit(ctx, c.devices, len(c.gateways))
}

func (c *coop) inventory() []byte {
	csv := []byte("request,networks,tags\n")
	for _, d := range c.devices[1:] {
		networks, tags := []string{d.network}, ""
		if d == c.phone {
			tags = phoneTag
			for _, gateway := range c.gateways[1:] {
				networks = append(networks, gateway.network)
			}
		}
		csv = fmt.Appendf(csv, "%s,%s,%s\n", d.request, strings.Join(networks, ";"), tags)
	}
	return csv
}

// admit starts those of the devices that are not running, and waits for their leases. It frees all their ports
// before it starts any: a child that has forked holds every reserved port until it gets to run, which may be after its successor.
func (c *coop) admit(ctx context.Context, devices []*device, vouchers int) error {
	for _, d := range devices {
		d.release()
	}
	for _, d := range devices {
		if d.process == nil && ctx.Err() == nil {
			if err := c.start(d); err != nil {
				return err
			}
		}
	}
	for _, d := range devices {
		if err := d.await(ctx, "get its lease", func(s api.Status) bool { return leased(s) && s.Thresholds.V == vouchers }); err != nil {
			return err
		}
	}
	return nil
}

// change has a quorum approve something at the first gateway.
func (c *coop) change(ctx context.Context, args ...string) error {
	first := c.gateways[0]
	before, err := first.service.Status(ctx)
	if err != nil {
		return err
	}
	id, err := c.sign(ctx, first, 1, args...)
	for admin := 2; admin <= quorum && err == nil; admin++ {
		_, err = c.sign(ctx, first, admin, "approve", id)
	}
	if err != nil {
		return err
	}
	return first.await(ctx, "accept the change", func(s api.Status) bool { return s.Position > before.Position })
}

func (c *coop) sign(ctx context.Context, at *device, admin int, args ...string) (string, error) {
	return c.qmesh(ctx, at, slices.Concat(args, []string{"--key", adminName(admin), "--yes"})...)
}

// desk is where an admin signs the removal: they are spread over the clinics.
func (c *coop) desk(admin int) *device { return c.gateways[(admin-1)%len(c.gateways)] }

func (c *coop) signAloud(ctx context.Context, admin int, args ...string) (string, error) {
	c.Say("  %s at %s$ qmesh %s", adminName(admin), c.desk(admin).name, strings.Join(args, " "))
	return c.sign(ctx, c.desk(admin), admin, args...)
}

func (c *coop) startTraffic(ctx context.Context) error {
	if err := c.traffic.start(ctx, &c.background); err != nil {
		return err
	}
	flows := slices.Concat(c.stolen, c.others)
	for range 2 { // the second time, no packet is still waiting for a handshake
		if err := markOf(flows).awaitFlowing(ctx); err != nil {
			return err
		}
	}
	c.Say("All are enrolled, and %d streams of packets flow through WireGuard tunnels.", len(flows))
	return nil
}
