// Package demo starts a small co-op on loopback, steals a phone and cuts it off.
// It then plays a second theft, with quarantine allowed, from the report to the record.
// Every device is a "qmesh up --userspace" process, and every change is made by
// the commands that admins run. The demo only sends packets and watches.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

// The co-op's admins, and bounds on its size.
const (
	admins     = 9
	quorum     = 5
	minDevices = 2 // in each clinic
	maxDaemons = 2000
)

// Options describe a run.
type Options struct {
	// Binary is the path of qmesh.
	Binary string
	// Devices counts each clinic's daemons, its gateway included. The phone is
	// one of the first clinic's, and a member of every clinic's network.
	Clinics, Devices int
	// Say prints one line of the story.
	Say func(format string, args ...any)
}

// Check refuses a co-op that is too small to show anything, or too large for one machine.
func (o Options) Check() error {
	if o.Clinics < 1 || o.Devices < minDevices || o.Devices > maxDaemons/o.Clinics || o.Clinics*o.Devices < 3 {
		return fmt.Errorf("cannot run %d clinics of %d devices each: a clinic needs %d or more, and the demo runs 3 to %d in all",
			o.Clinics, o.Devices, minDevices, maxDaemons)
	}
	return nil
}

// A Result is what one run measured.
type Result struct {
	Daemons int `json:"daemons"`
	// CutOff runs from the deciding signature until the last device had both
	// barred the phone and taken its last packet. Median is the middle device's.
	CutOff time.Duration `json:"cut_off_ns"`
	Median time.Duration `json:"median_device_ns"`
	// StolenSent counts what the phone's daemon put into tunnels after the cut-off.
	StolenSent     uint64 `json:"stolen_sent"`
	StolenAccepted int    `json:"stolen_accepted"`
	// The other tunnels are counted from before the first signature to the end.
	OtherTunnels int `json:"other_tunnels"`
	OtherSent    int `json:"other_sent"`
	OtherLost    int `json:"other_lost"`

	// Suspension runs from the first signature against the second phone until the last device had suspended it.
	Suspension time.Duration `json:"suspension_ns"`
	// Record is the file in Dir that proves the second removal.
	Record string `json:"record"`

	// Dir holds the admins' keys, and a state directory named for each device.
	Dir     string `json:"dir"`
	Gateway string `json:"gateway"`
	Phone   string `json:"phone"`
}

// coop is the state of one run.
type coop struct {
	Options
	dir      string
	devices  []*device
	gateways []*device
	phone    *device
	// spare replaces the phone, and is not among devices.
	spare *device

	traffic        traffic
	stolen, others []*flow
	spared         []*flow // from the spare to each gateway
	background     sync.WaitGroup
}

// Run plays the demo, and calls done while the co-op is still up. However it
// ends, it leaves no process and no file behind.
func Run(ctx context.Context, o Options, done func(Result) error) (err error) {
	if err := o.Check(); err != nil {
		return err
	}
	c := &coop{Options: o, traffic: traffic{sinks: map[*device]*net.UDPConn{}}}
	if c.dir, err = os.MkdirTemp("", "qmesh-demo-"); err != nil {
		return err
	}
	c.spare = c.newDevice("clinic-1", "phone-2")
	running, stop := context.WithCancelCause(ctx)
	defer func() {
		stop(nil)
		err = errors.Join(err, c.cleanUp())
	}()
	if err = c.found(running); err == nil {
		var r Result
		if r, err = c.play(running, stop); err == nil {
			return done(r)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return cmp.Or(context.Cause(running), err) // a daemon's death kills the command under way
}

// play runs both thefts. It calls fail if a daemon stops meanwhile.
func (c *coop) play(ctx context.Context, fail func(error)) (Result, error) {
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if err := c.watch(watching, fail); err != nil {
		return Result{}, err
	}
	r, err := c.steal(ctx)
	if err == nil {
		err = c.night(ctx, &r)
	}
	return r, err
}
