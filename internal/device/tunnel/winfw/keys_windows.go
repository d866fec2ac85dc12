package winfw

import (
	"math"
	"syscall"
	"unsafe"

	"github.com/tailscale/wf"
	"golang.org/x/sys/windows"
)

var fwpuclnt = windows.NewLazySystemDLL("fwpuclnt.dll")

//go:uintptrescapes
func call(name string, args ...uintptr) error {
	if code, _, _ := fwpuclnt.NewProc(name).Call(args...); uint32(code) != 0 {
		return syscall.Errno(uint32(code))
	}
	return nil
}

// enumTemplate is FWPM_FILTER_ENUM_TEMPLATE0.
type enumTemplate struct {
	_          uintptr // providerKey
	layer      wf.LayerID
	enumType   uint32
	flags      uint32
	_          uintptr // providerContextTemplate
	_          uint32  // numFilterConditions
	_          uintptr // filterCondition
	actionMask uint32
	_          uintptr // calloutKey
}

// Keys implements Table. The library's own listing leaves out boot-time filters, and fails on any other program's filter that it cannot parse.
func (*Engine) Keys() (keys []Key, _ error) {
	const authnWinNT = 10
	var engine uintptr
	if err := call("FwpmEngineOpen0", 0, authnWinNT, 0, 0, uintptr(unsafe.Pointer(&engine))); err != nil {
		return nil, err
	}
	defer func() { _ = call("FwpmEngineClose0", engine) }() // it has changed nothing
	for _, layer := range layers {
		more, err := keysAt(engine, layer)
		if err != nil {
			return nil, err
		}
		keys = append(keys, more...)
	}
	return keys, nil
}

func keysAt(engine uintptr, layer wf.LayerID) (keys []Key, _ error) {
	const overlapping, includeBootTime, includeDisabled, page = 1, 0x8, 0x10, 512
	template := enumTemplate{layer: layer, enumType: overlapping, flags: includeBootTime | includeDisabled, actionMask: math.MaxUint32}
	var enum uintptr
	if err := call("FwpmFilterCreateEnumHandle0", engine, uintptr(unsafe.Pointer(&template)), uintptr(unsafe.Pointer(&enum))); err != nil {
		return nil, err
	}
	defer func() { _ = call("FwpmFilterDestroyEnumHandle0", engine, enum) }() // it goes with the session anyway
	for count := uint32(page); count == page; {
		var filters **Key // an FWPM_FILTER0 begins with its key
		if err := call("FwpmFilterEnum0", engine, enum, page, uintptr(unsafe.Pointer(&filters)), uintptr(unsafe.Pointer(&count))); err != nil || count == 0 {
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
