package policy

import (
	"encoding/binary"
	"testing"
)

// The archive's last segment has the number 2000 and ten bytes, so 2011 acknowledges its FIN.
func TestAStackThatDiesWithItsFINUnacknowledgedOwesAReset(t *testing.T) {
	for acked, owed := range map[uint32]bool{2000: true, 2010: true, 2011: false} {
		for _, laptopFirst := range []bool{true, false} {
			s := newSite(t, "archive")
			s.gate.Resume(nil, true, s.now.Boot, func() {})
			s.connect("laptop", "laptop", 1, "archive", "")
			fromLaptop := func(flags byte, ack uint32) {
				segment := s.tcp("laptop", 1, "archive", 104, flags)
				binary.BigEndian.PutUint32(segment[ipHeader+8:], ack)
				s.want("", "laptop", segment)
			}
			last := ports(tcpHeader+10, 104, 1)
			binary.BigEndian.PutUint32(last[4:], 2000)
			last[12], last[13] = tcpHeader/4<<4, flagACK|flagFIN
			if laptopFirst {
				fromLaptop(flagACK|flagFIN, 2000)
			}
			s.want("", "", s.ip("archive", "laptop", TCP, last))
			if fromLaptop(flagACK, acked); !laptopFirst {
				fromLaptop(flagACK|flagFIN, acked)
			}
			notes, _ := s.gate.Notes(false, s.now.Boot)
			s.forget()
			s.gate.Resume(notes, true, s.now.Boot, func() {})
			if told := s.resets(); (told != nil) != owed {
				t.Errorf("with %d acknowledged, and the laptop closing first (%v), the next gate tells %v", acked, laptopFirst, told)
			}
		}
	}
}

func TestAResetForTheLastConnectionDoesNotEndTheNextFromThatPort(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "any -> device:archive tcp/104")
	s.want("", "laptop", s.tcp("laptop", 1, "archive", 104, flagSYN))
	for _, flags := range []byte{flagRST | flagACK, flagSYN | flagACK} {
		s.want("", "", s.tcp("archive", 104, "laptop", 1, flags))
	}
	s.now.Boot += 2 * otherIdle
	s.want("", "laptop", s.tcp("laptop", 1, "archive", 104, flagACK))
}
