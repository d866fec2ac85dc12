package winfw

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
	"golang.zx2c4.com/wireguard/windows/tunnel/winipcfg"

	"qmesh/internal/device/host/netplan"
)

// sublayer has no provider, and nor have its filters: Windows may disable those of a provider whose service does not start by itself.
var sublayer = Key([]byte("qmesh guards v1."))

// An Engine is the system's Table. Its zero value is ready, and connects when it is first used.
type Engine struct {
	// All that a dynamic session adds goes with it, so the other filters need a session of their own.
	lasting, dynamic session
	daemon           string
}

// Apply puts a plan in force. tunnel is the index of the daemon's interface, or zero where no daemon runs.
// After a failure no dynamic opening is left, and the next call connects afresh, as it must if the filtering service has restarted.
func (e *Engine) Apply(plan netplan.Plan, tunnel int) (err error) {
	if err = e.connect(); err == nil {
		err = Replace(e, Filters(plan, Machine{Tunnel: tunnel, Daemon: e.daemon, LUID: luidOf}))
	}
	if err != nil {
		return errors.Join(err, e.Close())
	}
	return nil
}

func luidOf(index int) uint64 {
	luid, _ := winipcfg.LUIDFromIndex(uint32(index)) // zero for an interface that has gone
	return uint64(luid)
}

func (e *Engine) connect() error {
	if e.lasting != 0 {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if e.lasting, err = openSession(0); err != nil {
		return err
	}
	if e.dynamic, err = openSession(dynamicSession); err != nil {
		return err
	}
	if e.daemon, err = appID(program); err != nil {
		return err
	}
	err = e.lasting.addSublayer(&fwpmSublayer{object: object{key: sublayer, name: windows.StringToUTF16Ptr("qmesh guards"), flags: flagPersistent}, weight: math.MaxUint16})
	if errors.Is(err, syscall.Errno(windows.FWP_E_ALREADY_EXISTS)) {
		return nil
	}
	return err
}

// Close ends the dynamic filters. The rest stay.
func (e *Engine) Close() error {
	err := errors.Join(e.dynamic.close(), e.lasting.close())
	*e = Engine{}
	return err
}

// Held reports whether a running process keeps the filters. Whoever cannot list them cannot change them either.
func Held() bool {
	s, err := openSession(0)
	if err != nil {
		return false
	}
	e := Engine{lasting: s}
	defer e.Close()
	keys, _ := e.Keys()
	return slices.ContainsFunc(keys, Key.dynamic)
}

// Remove takes down all that outlives the daemon.
func Remove() error {
	var e Engine
	defer e.Close()
	if err := e.connect(); err != nil {
		return err
	}
	if err := Replace(&e, nil); err != nil {
		return err
	}
	return errors.Join(e.lasting.deleteSublayer(sublayer), forgetLeftover())
}

// Keys implements Table.
func (e *Engine) Keys() (keys []Key, _ error) {
	for _, layer := range layers {
		more, err := e.lasting.keysAt(layer)
		if err != nil {
			return nil, err
		}
		keys = append(keys, more...)
	}
	return keys, nil
}

func (e *Engine) sessionFor(k Key) session {
	if k.dynamic() {
		return e.dynamic
	}
	return e.lasting
}

// Delete implements Table.
func (e *Engine) Delete(k Key) error { return e.sessionFor(k).deleteFilter(k) }

// Add implements Table.
func (e *Engine) Add(f Filter) error {
	var pins runtime.Pinner
	defer pins.Unpin()
	conditions := f.conditions(&pins)
	raw := fwpmFilter{
		object: object{key: f.Key(), name: windows.StringToUTF16Ptr("qmesh: an opening"), flags: [...]uint32{Persistent: flagPersistent, BootTime: flagBootTime, Dynamic: 0}[f.Lifetime]},
		layer:  layers[f.Layer], sublayer: sublayer, weight: pinned(&pins, typeUint64, uint64(f.Weight)),
		count: uint32(len(conditions)), conditions: unsafe.SliceData(conditions), action: actionPermit,
	}
	switch f.Weight.Action() {
	case Block:
		raw.name, raw.action = windows.StringToUTF16Ptr("qmesh: not outside the tunnel"), actionBlock
	case HardPermit:
		raw.flags |= flagClearActionRight
	case Permit:
	}
	return e.sessionFor(raw.key).addFilter(&raw)
}

func pinned[T uint64 | [2]uint32 | blob](pins *runtime.Pinner, kind uint32, data T) value {
	pins.Pin(&data)
	return value{kind, uintptr(unsafe.Pointer(&data))}
}

// conditions keeps those of one field together, which is how WFP is told that any of them may hold.
func (f Filter) conditions(pins *runtime.Pinner) (all []condition) {
	number := func(field windows.GUID, kind uint32, n int) {
		if n != 0 {
			all = append(all, condition{field, matchEqual, value{kind, uintptr(n)}})
		}
	}
	hosts := func(field windows.GUID, prefixes []netip.Prefix) {
		for _, p := range prefixes {
			addrAndMask := [2]uint32{binary.BigEndian.Uint32(p.Addr().AsSlice()), math.MaxUint32 << (32 - p.Bits())}
			all = append(all, condition{field, matchEqual, pinned(pins, typeV4AddrMask, addrAndMask)})
		}
	}
	local, remote, in, out := ipLocalAddress, ipRemoteAddress, interfaceIndex, interfaceIndex
	if f.Layer == Forward {
		local, remote, in, out = ipSourceAddress, ipDestinationAddress, sourceInterfaceIndex, destinationInterfaceIndex
	}
	hosts(local, f.Local)
	hosts(remote, f.Remote)
	number(in, typeUint32, f.In)
	number(out, typeUint32, f.Out)
	number(ipProtocol, typeUint8, int(f.Proto))
	number(ipLocalPort, typeUint16, int(f.LocalPort))
	number(ipRemotePort, typeUint16, int(f.RemotePort))
	if f.LUID != 0 {
		all = append(all, condition{ipLocalInterface, matchEqual, pinned(pins, typeUint64, f.LUID)})
	}
	if id := []byte(f.Program); len(id) > 0 {
		all = append(all, condition{aleAppID, matchEqual, pinned(pins, typeBlob, blob{uint32(len(id)), &id[0]})})
	}
	if f.Loopback {
		all = append(all, condition{conditionFlags, matchFlagsAllSet, value{typeUint32, isLoopback}})
	}
	return all
}
