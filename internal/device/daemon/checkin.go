package daemon

import (
	"cmp"
	"math/rand/v2"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/sightings"
	"qmesh/internal/network/packet"
)

// A check-in is its first byte and the sender's release. Its acknowledgement is one byte.
const checkInByte, checkedInByte = 65, 66

// A daemon checks in with its gateway once a day, and soon after it starts or leaves a LAN. While that goes unanswered it tries ever less often, down to retryCheckIn.
const checkInEvery, firstCheckIn, retryCheckIn = sightings.CheckInEvery, 2 * time.Second, 4 * time.Hour

func (d *Daemon) release() string {
	return cmp.Or(d.cfg.Version[:min(len(d.cfg.Version), sightings.MaxRelease)], "(devel)")
}

// checkIn runs until the device stops.
func (d *Daemon) checkIn() {
	var gateway wire.Key
	retry := firstCheckIn
	timer := time.NewTimer(firstCheckIn/2 + rand.N(firstCheckIn))
	defer timer.Stop()
	for {
		select {
		case <-d.done:
			return
		case from := <-d.lookout.acknowledged:
			if from == gateway {
				retry = firstCheckIn
				timer.Reset(checkInEvery)
			}
		case <-d.lookout.moved:
			retry = firstCheckIn
			timer.Reset(rand.N(firstCheckIn))
		case <-timer.C:
			v := d.View()
			if self, member := v.Member(v.Self); member && v.Leased(d.cfg.Clock.Now()) && !v.IsVoucher(v.Self) {
				gateway = sightings.DutiesIn(v).Gateways(self)[0]
				d.mux.Send(gateway, packet.Gossip, append([]byte{checkInByte}, d.release()...))
				retry = min(2*retry, retryCheckIn)
			} else {
				retry = min(2*retry, lookEvery)
			}
			timer.Reset(retry/2 + rand.N(retry))
		}
	}
}

// receiveCheckIn takes a check-in or its acknowledgement. It runs on the port's reader, so it only queues.
func (l *lookout) receiveCheckIn(from wire.Key, body []byte) (taken bool) {
	switch {
	case len(body) == 1 && body[0] == checkedInByte:
		select {
		case l.acknowledged <- from:
		default:
		}
	case len(body) > 1 && len(body) <= 1+sightings.MaxRelease && body[0] == checkInByte:
		select {
		case l.checkIns <- &message{from, body[1:]}:
		default:
		}
	default:
		return false
	}
	return true
}
