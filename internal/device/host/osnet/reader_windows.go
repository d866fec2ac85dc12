package osnet

import (
	"bytes"
	"os"

	"golang.zx2c4.com/wireguard/tun"
)

// A reader is a TUN device whose Read can be interrupted. Wintun has no deadlines, so a goroutine reads it.
type reader struct {
	tun.Device
	packets chan []byte
	wake    chan struct{}
}

func newReader(device tun.Device) reader {
	r := reader{device, make(chan []byte, 128), make(chan struct{}, 1)}
	go func() {
		defer close(r.packets)
		bufs, sizes := [][]byte{make([]byte, 1<<16)}, []int{0}
		for {
			if _, err := device.Read(bufs, sizes, 0); err != nil {
				return
			}
			r.packets <- bytes.Clone(bufs[0][:sizes[0]])
		}
	}()
	return r
}

// Read returns no packets after Wake.
func (r reader) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	select {
	case packet, ok := <-r.packets:
		if !ok {
			return 0, os.ErrClosed
		}
		if sizes[0] = copy(bufs[0][offset:], packet); sizes[0] < len(packet) {
			return 0, nil // it exceeds the MTU, and must not go on cut short
		}
		return 1, nil
	case <-r.wake:
		return 0, nil
	}
}

// Wake makes Read return.
func (r reader) Wake() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}
