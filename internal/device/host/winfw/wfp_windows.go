package winfw

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// This file has what qmesh uses of fwpmu.h, as 64-bit Windows lays it out. journal/guards-on-windows.md says why no library does.

var layers = [...]windows.GUID{
	Connect: guid("c38d57d1-05a7-4c33-904f-7fbceee60e82"), // FWPM_LAYER_ALE_AUTH_CONNECT_V4
	Accept:  guid("e1cd9fe7-f4b5-4273-96c0-592e487b8650"), // FWPM_LAYER_ALE_AUTH_RECV_ACCEPT_V4
	Send:    guid("1e5c9fae-8a84-4135-a331-950b54229ecd"), // FWPM_LAYER_OUTBOUND_IPPACKET_V4
	Receive: guid("c86fd1bf-21cd-497e-a0bb-17425c885c58"), // FWPM_LAYER_INBOUND_IPPACKET_V4
	Forward: guid("a82acc24-4ee1-4ee1-b465-fd1d25cb10a4"), // FWPM_LAYER_IPFORWARD_V4
}

// These are FWPM_CONDITION_IP_LOCAL_ADDRESS and so on.
var (
	ipLocalAddress            = guid("d9ee00de-c1ef-4617-bfe3-ffd8f5a08957")
	ipRemoteAddress           = guid("b235ae9a-1d64-49b8-a44c-5ff3d9095045")
	ipSourceAddress           = guid("ae96897e-2e94-4bc9-b313-b27ee80e574d")
	ipDestinationAddress      = guid("2d79133b-b390-45c6-8699-acaceaafed33")
	interfaceIndex            = guid("667fd755-d695-434a-8af5-d3835a1259bc")
	sourceInterfaceIndex      = guid("2311334d-c92d-45bf-9496-edf447820e2d")
	destinationInterfaceIndex = guid("35cf6522-4139-45ee-a0d5-67b80949d879")
	ipLocalInterface          = guid("4cd62a49-59c3-4969-b7f3-bda5d32890a4")
	ipProtocol                = guid("3971ef2b-623e-4f9a-8cb1-6e79b806b9a7")
	ipLocalPort               = guid("0c1ba1af-5765-453f-af22-a8f791ac775b")
	ipRemotePort              = guid("c35a604d-d22b-4e1a-91b4-68f674ee674b")
	aleAppID                  = guid("d78e1e87-8644-4ea5-9437-d809ecefc971")
	conditionFlags            = guid("632ce23b-5167-435c-86d7-e903684aa80c")
)

func guid(text string) windows.GUID {
	b, _ := hex.DecodeString(strings.ReplaceAll(text, "-", "")) // all are constants
	return windows.GUID{Data1: binary.BigEndian.Uint32(b), Data2: binary.BigEndian.Uint16(b[4:]), Data3: binary.BigEndian.Uint16(b[6:]), Data4: [8]byte(b[8:])}
}

const (
	typeUint8, typeUint16, typeUint32, typeUint64, typeBlob, typeV4AddrMask = 1, 2, 3, 4, 12, 0x100

	flagPersistent, flagBootTime, flagClearActionRight = 0x1, 0x2, 0x8

	actionBlock, actionPermit    = 0x1001, 0x1002
	matchEqual, matchFlagsAllSet = 0, 6
	isLoopback                   = 0x1
	dynamicSession               = 0x1
)

// value is FWP_VALUE0 and FWP_CONDITION_VALUE0. Its data is a number of up to 32 bits, or else a pinned address.
type value struct {
	kind uint32
	data uintptr
}

// blob is FWP_BYTE_BLOB.
type blob struct {
	size uint32
	data *byte
}

// object is how a session, a sublayer and a filter begin.
type object struct {
	key   Key
	name  *uint16
	_     uintptr // description
	flags uint32
	_     uint32 // a session's txnWaitTimeoutInMSec, and otherwise padding
}

// fwpmSession is FWPM_SESSION0.
type fwpmSession struct {
	object
	_ [4]uintptr // processId, sid, username, kernelMode
}

// fwpmSublayer is FWPM_SUBLAYER0.
type fwpmSublayer struct {
	object
	_      uintptr // providerKey
	_      blob    // providerData
	weight uint16
}

// fwpmFilter is FWPM_FILTER0.
type fwpmFilter struct {
	object
	_          uintptr // providerKey
	_          blob    // providerData
	layer      windows.GUID
	sublayer   Key
	weight     value
	count      uint32
	conditions *condition
	action     uint32
	_          windows.GUID // the action's filterType
	_          [4]uint64    // providerContextKey, reserved, filterId
	_          value        // effectiveWeight
}

// condition is FWPM_FILTER_CONDITION0.
type condition struct {
	field windows.GUID
	match uint32
	value value
}

// enumTemplate is FWPM_FILTER_ENUM_TEMPLATE0.
type enumTemplate struct {
	_          uintptr // providerKey
	layer      windows.GUID
	enumType   uint32
	flags      uint32
	_          uintptr // providerContextTemplate
	_          uint32  // numFilterConditions
	_          uintptr // filterCondition
	actionMask uint32
	_          uintptr // calloutKey
}

var fwpuclnt = windows.NewLazySystemDLL("fwpuclnt.dll")

//go:uintptrescapes
func call(name string, args ...uintptr) error {
	if code, _, _ := fwpuclnt.NewProc(name).Call(args...); uint32(code) != 0 {
		return syscall.Errno(uint32(code))
	}
	return nil
}

// A session is a connection to the filtering engine, or zero.
type session uintptr

func openSession(flags uint32) (s session, err error) {
	const authnWinNT = 10
	options := fwpmSession{object: object{name: windows.StringToUTF16Ptr("qmesh"), flags: flags}}
	err = call("FwpmEngineOpen0", 0, authnWinNT, 0, uintptr(unsafe.Pointer(&options)), uintptr(unsafe.Pointer(&s)))
	return s, err
}

func (s session) close() error {
	if s == 0 {
		return nil
	}
	return call("FwpmEngineClose0", uintptr(s))
}

func (s session) addSublayer(sublayer *fwpmSublayer) error {
	return call("FwpmSubLayerAdd0", uintptr(s), uintptr(unsafe.Pointer(sublayer)), 0)
}

func (s session) deleteSublayer(k Key) error {
	return call("FwpmSubLayerDeleteByKey0", uintptr(s), uintptr(unsafe.Pointer(&k)))
}

func (s session) addFilter(f *fwpmFilter) error {
	return call("FwpmFilterAdd0", uintptr(s), uintptr(unsafe.Pointer(f)), 0, 0)
}

func (s session) deleteFilter(k Key) error {
	return call("FwpmFilterDeleteByKey0", uintptr(s), uintptr(unsafe.Pointer(&k)))
}

// keysAt returns those of our filters at a layer.
func (s session) keysAt(layer windows.GUID) (keys []Key, _ error) {
	const overlapping, includeBootTime, includeDisabled, page = 1, 0x8, 0x10, 512
	template := enumTemplate{layer: layer, enumType: overlapping, flags: includeBootTime | includeDisabled, actionMask: math.MaxUint32}
	var enum uintptr
	if err := call("FwpmFilterCreateEnumHandle0", uintptr(s), uintptr(unsafe.Pointer(&template)), uintptr(unsafe.Pointer(&enum))); err != nil {
		return nil, err
	}
	defer func() { _ = call("FwpmFilterDestroyEnumHandle0", uintptr(s), enum) }() // it goes with the session anyway
	for count := uint32(page); count == page; {
		var filters **Key // an FWPM_FILTER0 begins with its key
		if err := call("FwpmFilterEnum0", uintptr(s), enum, page, uintptr(unsafe.Pointer(&filters)), uintptr(unsafe.Pointer(&count))); err != nil || count == 0 {
			return keys, err
		}
		for _, key := range unsafe.Slice(filters, count) {
			if key.ours() {
				keys = append(keys, *key)
			}
		}
		_ = call("FwpmFreeMemory0", uintptr(unsafe.Pointer(&filters))) // it returns nothing
	}
	return keys, nil
}

// appID returns the bytes by which the engine knows a program.
func appID(path string) (string, error) {
	var id *blob
	if err := call("FwpmGetAppIdFromFileName0", uintptr(unsafe.Pointer(windows.StringToUTF16Ptr(path))), uintptr(unsafe.Pointer(&id))); err != nil {
		return "", err
	}
	text := string(unsafe.Slice(id.data, id.size))
	_ = call("FwpmFreeMemory0", uintptr(unsafe.Pointer(&id))) // it returns nothing
	return text, nil
}
