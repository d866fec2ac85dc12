package osnet

import (
	"errors"
	"os"
	"time"

	"golang.zx2c4.com/wireguard/tun"
)

// A reader is a TUN device whose Read can be interrupted, with no goroutine or copy in between.
type reader struct{ tun.Device }

func newReader(device tun.Device) reader { return reader{device} }

// Read returns no packets after Wake.
func (r reader) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	n, err := r.Device.Read(bufs, sizes, offset)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, r.File().SetReadDeadline(time.Time{})
	}
	return n, err
}

// Wake makes Read return.
func (r reader) Wake() {
	_ = r.File().SetReadDeadline(time.Unix(1, 0)) // it fails only once closed
}
