package osnet

import (
	"errors"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/onlink"
	"qmesh/internal/device/host/router"
)

type linkState struct{ installer *router.Installer }

func createTUN(name string, mtu int) (reader, string, error) {
	t, err := newTUN(name, mtu)
	if err != nil {
		return reader{}, "", err
	}
	if name, err = t.Name(); err != nil {
		return reader{}, "", errors.Join(err, t.Close())
	}
	go func() {
		for range t.Events() { // its sender blocks unless they are read
		}
	}()
	return newReader(t), name, nil
}

// Write hands over the first packet.
func (r reader) Write(bufs [][]byte, offset int) (int, error) {
	_, err := r.Device.Write(bufs[:1], offset)
	return 1, err
}

// Configure implements guard.Device. It keeps the tunnel off unless every route is in force. Routes go with the interface.
func (d *device) Configure(plan netplan.Plan) (index int, err error) {
	if d.Failed() {
		d.installer, err = nil, d.remake()
	}
	if d.installer == nil {
		d.installer = &router.Installer{SetAddress: d.setAddress, Route: d.route, Source: onlink.SourceFor}
	}
	if err == nil {
		err = d.installer.Apply(plan)
	}
	if err == nil {
		index, err = d.index()
	}
	d.off.Store(err != nil || plan.Off || plan.Blackhole)
	return index, err
}
