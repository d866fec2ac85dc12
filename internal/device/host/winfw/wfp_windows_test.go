package winfw

import (
	"testing"
	"unsafe"
)

// The stand-in for the engine asserts the same sizes of MinGW's headers.
func TestTheStructuresHaveWindowsSizes(t *testing.T) {
	sizes := [...]uintptr{unsafe.Sizeof(fwpmSession{}), unsafe.Sizeof(fwpmSublayer{}), unsafe.Sizeof(fwpmFilter{}), unsafe.Sizeof(enumTemplate{})}
	if sizes != [...]uintptr{72, 72, 200, 72} {
		t.Error(sizes)
	}
}
