package winfw

import (
	"errors"
	"math"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"github.com/tailscale/wf"
	"golang.org/x/sys/windows"
	"golang.zx2c4.com/wireguard/windows/tunnel/winipcfg"

	"qmesh/internal/device/tunnel/netplan"
)

// sublayer has no provider, and nor have its filters: Windows may disable those of a provider whose service does not start by itself.
var sublayer = wf.SublayerID{Data1: 0x8c0f6d52, Data2: 0x31b7, Data3: 0x4e9a, Data4: [8]byte{0xa6, 0x1d, 0x5b, 'q', 'm', 'e', 's', 'h'}}

var layers = [...]wf.LayerID{
	Connect: wf.LayerALEAuthConnectV4, Accept: wf.LayerALEAuthRecvAcceptV4,
	Send: wf.LayerOutboundIPPacketV4, Receive: wf.LayerInboundIPPacketV4, Forward: wf.LayerIPForwardV4,
}

// An Engine is the system's Table. Its zero value is ready, and connects when it is first used.
type Engine struct {
	// All that a dynamic session adds goes with it, so the other filters need a session of their own.
	lasting, dynamic *wf.Session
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
	if e.lasting != nil {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if e.lasting, err = wf.New(&wf.Options{Name: "qmesh"}); err != nil {
		return err
	}
	if e.dynamic, err = wf.New(&wf.Options{Name: "qmesh daemon", Dynamic: true}); err != nil {
		return err
	}
	if e.daemon, err = wf.AppID(program); err != nil {
		return err
	}
	return except(windows.FWP_E_ALREADY_EXISTS, e.lasting.AddSublayer(&wf.Sublayer{ID: sublayer, Name: "qmesh guards", Persistent: true, Weight: math.MaxUint16}))
}

func except(code windows.Handle, err error) error {
	if errors.Is(err, syscall.Errno(code)) {
		return nil
	}
	return err
}

// Close ends the dynamic filters. The rest stay.
func (e *Engine) Close() (err error) {
	for _, s := range []*wf.Session{e.dynamic, e.lasting} {
		if s != nil {
			err = errors.Join(err, s.Close())
		}
	}
	*e = Engine{}
	return err
}

// Held reports whether a running process keeps the filters.
func Held() bool {
	keys, _ := new(Engine).Keys() // whoever cannot list them cannot change them either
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
	return errors.Join(e.lasting.DeleteSublayer(sublayer), forgetStanding())
}

// Add implements Table.
func (e *Engine) Add(f Filter) error {
	rule := &wf.Rule{
		ID: f.Key().id(), Name: "qmesh: an opening", Layer: layers[f.Layer], Sublayer: sublayer, Weight: uint64(f.Weight), Conditions: f.conditions(),
		Action: wf.ActionPermit, HardAction: f.Weight.Action() == HardPermit, Persistent: f.Lifetime == Persistent, BootTime: f.Lifetime == BootTime,
	}
	if f.Weight.Action() == Block {
		rule.Name, rule.Action = "qmesh: not outside the tunnel", wf.ActionBlock
	}
	if f.Lifetime == Dynamic {
		return e.dynamic.AddRule(rule)
	}
	return e.lasting.AddRule(rule)
}

// Delete implements Table.
func (e *Engine) Delete(k Key) error {
	if k.dynamic() {
		return e.dynamic.DeleteRule(k.id())
	}
	return e.lasting.DeleteRule(k.id())
}

func (k Key) id() (id wf.RuleID) {
	*(*Key)(unsafe.Pointer(&id)) = k
	return id
}

// conditions keeps those of one field together, which is how WFP is told that any of them may hold.
func (f Filter) conditions() []*wf.Match {
	local, remote, in, out := wf.FieldIPLocalAddress, wf.FieldIPRemoteAddress, wf.FieldInterfaceIndex, wf.FieldInterfaceIndex
	if f.Layer == Forward {
		local, remote, in, out = wf.FieldIPSourceAddress, wf.FieldIPDestinationAddress, wf.FieldSourceInterfaceIndex, wf.FieldDestinationInterfaceIndex
	}
	all := slices.Concat(
		equal(local, f.Local...), equal(remote, f.Remote...), equal(in, uint32(f.In)), equal(out, uint32(f.Out)),
		equal(wf.FieldIPLocalInterface, f.LUID), equal(wf.FieldIPProtocol, f.Proto), equal(wf.FieldALEAppID, f.Program),
		equal(wf.FieldIPLocalPort, f.LocalPort), equal(wf.FieldIPRemotePort, f.RemotePort))
	if f.Loopback {
		all = append(all, &wf.Match{Field: wf.FieldFlags, Op: wf.MatchTypeFlagsAllSet, Value: wf.ConditionFlagIsLoopback})
	}
	return all
}

// equal returns a condition for each value that is not zero.
func equal[T netip.Prefix | uint8 | uint16 | uint32 | uint64 | string](field wf.FieldID, values ...T) (conditions []*wf.Match) {
	var zero T
	for _, value := range values {
		if value != zero {
			conditions = append(conditions, &wf.Match{Field: field, Op: wf.MatchTypeEqual, Value: value})
		}
	}
	return conditions
}
