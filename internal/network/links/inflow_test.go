package links

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
)

func TestEachPartOfALongMessageShowsThatItsSenderIsThere(t *testing.T) {
	heard := 0
	in := inflow{stream: iotest.OneByteReader(bytes.NewReader(make([]byte, 5*heardBytes))), heard: func() { heard++ }}
	if _, err := io.ReadAll(&in); err != nil || heard != 5 {
		t.Errorf("it was heard %d times: %v", heard, err)
	}
}
