package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

// steal removes the phone, one signature at a time, and measures the effect.
func (c *coop) steal(ctx context.Context) (Result, error) {
	before := markOf(c.others)
	c.Say("")
	c.Say("%s is stolen. It keeps sending to all %d other devices.", c.phone.name, len(c.stolen))
	id, err := c.signShortOfQuorum(ctx)
	if err != nil {
		return Result{}, err
	}
	r := Result{Daemons: len(c.devices), Dir: c.dir, Gateway: c.gateways[0].name, Phone: c.phone.name}
	if err := c.decide(ctx, id); err != nil {
		return r, err
	}
	if err := c.keepSending(ctx, &r); err != nil {
		return r, err
	}
	after := markOf(c.others)
	if err := after.awaitFlowing(ctx); err != nil { // and so has all that went before, unless it is lost
		return r, err
	}
	sent, arrived := before.countUntil(after)
	r.OtherTunnels, r.OtherSent, r.OtherLost = len(c.others), sent, sent-arrived
	r.Median, r.CutOff = cutOff(c.desk(quorum).received.time(), c.stolen)
	return r, nil
}

// watch records when each device gets a signature and when it shuts a phone out.
func (c *coop) watch(ctx context.Context, fail func(error)) error {
	for _, f := range c.stolen {
		d, open := f.to, make(chan struct{})
		c.background.Go(func() {
			err := d.service.Watch(ctx, func(e view.Event) error {
				switch {
				case e.Kind == api.Watching:
					close(open)
				case e.Kind == view.Received:
					d.received.setOnce(e.Time)
				case e.Kind == view.Barred && e.Device == c.phone.name:
					d.barred.setOnce(e.Time)
				case e.Kind == view.Quarantined && e.Device == c.spare.name:
					d.suspended.setOnce(e.Time)
				}
				return nil
			})
			if ctx.Err() == nil {
				fail(d.failure("report its events", err))
			}
		})
		select {
		case <-open:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// signShortOfQuorum gives the removal all its signatures but one, and checks
// that they change nothing.
func (c *coop) signShortOfQuorum(ctx context.Context) (id string, err error) {
	for admin := 1; admin < quorum; admin++ {
		if admin == 1 {
			id, err = c.signAloud(ctx, admin, "remove", c.phone.name)
		} else {
			_, err = c.signAloud(ctx, admin, "approve", id)
		}
		if err == nil {
			err = c.desk(admin+1).await(ctx, "see the removal", func(s api.Status) bool { return s.Waiting > 0 })
		}
		if err == nil {
			err = wait.For(ctx, 250*time.Millisecond) // time for the signature to spread, and to do harm if it could
		}
		if err == nil {
			err = markOf(c.stolen).awaitFlowing(ctx)
		}
		if i := slices.IndexFunc(c.devices, func(d *device) bool { return d.barred.happened() }); i >= 0 {
			err = fmt.Errorf("%s barred the phone at only %d signatures", c.devices[i].name, admin)
		}
		if err != nil {
			return "", err
		}
		c.Say("      %d of %d signatures: nothing changes, and the phone still reaches all %d.", admin, quorum, len(c.stolen))
	}
	return id, nil
}

// decide gives the last signature, and waits until every device has acted on it.
func (c *coop) decide(ctx context.Context, id string) error {
	desk := c.desk(quorum)
	desk.received.nanos.Store(0) // it may have been an earlier admin's desk too
	if _, err := c.signAloud(ctx, quorum, "approve", id); err != nil {
		return err
	}
	if err := until(ctx, desk.received.happened); err != nil {
		return desk.failure("report the signature", err)
	}
	for _, f := range c.stolen {
		if err := until(ctx, f.to.barred.happened); err != nil {
			return f.to.failure("bar the phone", err)
		}
	}
	c.Say("      %d of %d signatures: all %d devices have cut it off.", quorum, quorum, len(c.stolen))
	return nil
}

// keepSending lets the phone try for a while, through the removal's seal and
// the new group secret that comes with it.
func (c *coop) keepSending(ctx context.Context, r *Result) error {
	start := markOf(c.stolen)
	before, err := c.phone.service.Status(ctx)
	if err == nil {
		err = wait.For(ctx, time.Second)
	}
	if err != nil {
		return err
	}
	for _, f := range c.stolen {
		logged := func(s api.Status) bool { return s.Position > before.Position && s.SecretEpoch > before.SecretEpoch }
		if err := f.to.await(ctx, "log the removal and get the new secret", logged); err != nil {
			return err
		}
	}
	after, err := c.phone.service.Status(ctx)
	if err != nil {
		return err
	}
	r.StolenSent = after.Counters.PacketsOut - before.Counters.PacketsOut
	_, r.StolenAccepted = start.countUntil(markOf(c.stolen))
	switch {
	case r.StolenAccepted > 0:
		return fmt.Errorf("%d of the phone's packets were accepted after it was barred", r.StolenAccepted)
	case r.StolenSent == 0:
		return errors.New("the phone stopped sending, so this run shows nothing")
	}
	return nil
}

// cutOff takes, for each device, the later of its barred event and its last
// packet from the phone.
func cutOff(signed time.Time, stolen []*flow) (median, worst time.Duration) {
	var times []time.Duration
	for _, f := range stolen {
		_, _, last := f.state()
		times = append(times, max(last.Sub(signed), f.to.barred.time().Sub(signed)))
	}
	slices.Sort(times)
	return times[len(times)/2], times[len(times)-1]
}
