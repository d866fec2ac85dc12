package demo

import (
	"context"
	"fmt"
	"strings"
	"time"

	"qmesh/internal/device/api"
)

const (
	phoneTag   = "phone"
	recordFile = "theft.txt"
)

// night plays the theft of the spare, as it goes once the admins have allowed quarantine.
func (c *coop) night(ctx context.Context, r *Result) error {
	if err := c.replacePhone(ctx); err != nil {
		return err
	}
	c.Say("")
	c.Say("One night %s is stolen too, and a nurse reports it.", c.spare.name)
	report, err := c.aloud(ctx, c.gateways[len(c.gateways)-1], "report", c.spare.name, "--reason=stolen")
	if err != nil {
		return err
	}
	id, took, err := c.suspend(ctx, report)
	if err != nil {
		return err
	}
	if err := c.removeSuspended(ctx, id); err != nil {
		return err
	}
	end(c.spare)
	r.Suspension, r.Record = took, recordFile
	return c.prove(ctx)
}

// replacePhone returns once the spare's packets flow, and every device knows of the quarantine.
func (c *coop) replacePhone(ctx context.Context) error {
	c.Say("")
	c.Say("The admins put %s in its place, and let one signature suspend a phone from now on.", c.spare.name)
	invitation, err := c.qmesh(ctx, c.gateways[0], "invite")
	if err == nil {
		err = c.ask(ctx, c.spare, invitation)
	}
	if err == nil {
		err = c.change(ctx, "add", c.spare.request, "--replace", c.phone.name)
	}
	if err == nil {
		err = c.change(ctx, "set", "quarantine", "1", "--tag", phoneTag)
	}
	if err == nil {
		err = c.admit(ctx, []*device{c.spare}, len(c.gateways))
	}
	if err != nil {
		return err
	}
	head, err := c.gateways[0].service.Status(ctx)
	if err != nil {
		return err
	}
	for _, f := range c.stolen {
		if err := f.to.await(ctx, "accept the changes", func(s api.Status) bool { return s.Position >= head.Position }); err != nil {
			return err
		}
	}
	return markOf(c.spared).awaitFlowing(ctx)
}

// suspend gives the first signature. It returns the removal's id, and how soon the last device acted.
func (c *coop) suspend(ctx context.Context, report string) (id string, worst time.Duration, err error) {
	desk := c.desk(1)
	if err := desk.await(ctx, "hear the report", func(s api.Status) bool { return len(s.Reported) > 0 }); err != nil {
		return "", 0, err
	}
	desk.received.nanos.Store(0)
	if id, err = c.signAloud(ctx, 1, "approve", report); err != nil {
		return "", 0, err
	}
	if err := until(ctx, desk.received.happened); err != nil {
		return "", 0, desk.failure("report the signature", err)
	}
	for _, f := range c.stolen {
		if err := until(ctx, f.to.suspended.happened); err != nil {
			return "", 0, f.to.failure("suspend "+c.spare.name, err)
		}
		worst = max(worst, f.to.suspended.time().Sub(desk.received.time()))
	}
	c.Say("      1 of %d signatures: all %d devices have suspended it.", quorum, len(c.stolen))
	return id, worst, nil
}

// removeSuspended gives the other signatures, and checks that no packet got through meanwhile.
func (c *coop) removeSuspended(ctx context.Context, id string) error {
	start := markOf(c.spared)
	for admin := 2; admin <= quorum; admin++ {
		desk := c.desk(admin)
		if err := until(ctx, func() bool { _, err := c.qmesh(ctx, desk, "pending", id); return err == nil }); err != nil {
			return desk.failure("see the removal", err)
		}
		if _, err := c.signAloud(ctx, admin, "approve", id); err != nil {
			return err
		}
	}
	if err := c.gateways[0].await(ctx, "log the removal", func(s api.Status) bool { return s.Members == len(c.stolen) }); err != nil {
		return err
	}
	if _, accepted := start.countUntil(markOf(c.spared)); accepted > 0 {
		return fmt.Errorf("%d packets of %s were accepted after it was suspended", accepted, c.spare.name)
	}
	c.Say("      %d of %d signatures: it is cut off for good.", quorum, quorum)
	return nil
}

// prove writes the record of the spare's removal, and verifies it.
func (c *coop) prove(ctx context.Context) error {
	first := c.gateways[0]
	if _, err := c.aloud(ctx, first, "receipts", c.spare.name, "--wait", "1m", "--report", recordFile); err != nil {
		return err
	}
	verdict, err := c.aloud(ctx, first, "receipts", "verify", recordFile)
	verdict, _, _ = strings.Cut(verdict, "\nlog ")
	for line := range strings.Lines(verdict) {
		c.Say("      %s", strings.TrimSpace(line))
	}
	return err
}

// aloud runs a command that takes no admin's key, and shows it.
func (c *coop) aloud(ctx context.Context, at *device, args ...string) (string, error) {
	c.Say("  %s$ qmesh %s", at.name, strings.Join(args, " "))
	return c.qmesh(ctx, at, args...)
}
