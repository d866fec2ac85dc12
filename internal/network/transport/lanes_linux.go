package transport

import (
	"context"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

// linkSocket comes after those of the lanes, and takes the links' packets. A hub that is short of processor time has long
// queues of lookups, probes and handshakes, which grow with the tunnels. Signatures travel by link, and must not wait in them.
const linkSocket = uint32(packet.Lanes)

// OpenLanes returns conn, a socket on the same port for each further lane and one for links, and has the kernel sort packets among them,
// so that no lane waits in another's buffer. Each packet lies offset bytes into its datagram. The first was bound alone,
// so a second daemon cannot share the port. Every socket takes any packet, so failing here only loses the priority.
func OpenLanes(conn *udp.Conn, offset uint32) []*udp.Conn {
	conns := []*udp.Conn{conn}
	share := func(_, _ string, raw syscall.RawConn) error {
		setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		return nil
	}
	first, err := conn.SyscallConn()
	if err != nil {
		return conns
	}
	_ = share("", "", first)
	for range linkSocket {
		next, err := (&net.ListenConfig{Control: share}).ListenPacket(context.Background(), "udp", conn.LocalAddr().String())
		if err != nil {
			return conns
		}
		conns = append(conns, udp.Wrap(next.(*net.UDPConn)))
	}
	program, _ := bpf.Assemble(append([]bpf.Instruction{bpf.LoadConstant{Dst: bpf.RegX, Val: offset}}, laneProgram()...)) // a test runs it
	_ = first.Control(func(fd uintptr) {
		filter := &unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))}
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, filter)
	})
	return conns
}

// laneProgram is packet.LaneOf for the kernel, but for links. X is the offset past the relays' headers.
func laneProgram() (program []bpf.Instruction) {
	for range packet.MaxRelays {
		program = append(program,
			bpf.LoadIndirect{Size: 1},
			bpf.JumpIf{Cond: bpf.JumpLessThan, Val: packet.Forward, SkipTrue: 7},
			bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: packet.Forwarded, SkipTrue: 6},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: packet.Introduce, SkipTrue: 2},
			bpf.LoadConstant{Val: 1 + 8}, bpf.Jump{Skip: 1},
			bpf.LoadConstant{Val: 1 + 32},
			bpf.ALUOpX{Op: bpf.ALUOpAdd}, bpf.TAX{},
		)
	}
	return append(program,
		bpf.LoadIndirect{Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: 4, SkipTrue: 1}, bpf.RetConstant{Val: uint32(packet.DataLane)},
		bpf.JumpIf{Cond: bpf.JumpBitsNotSet, Val: packet.LinkBits, SkipTrue: 1}, bpf.RetConstant{Val: linkSocket},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: packet.FirstPiece, SkipTrue: 6},
		bpf.LoadIndirect{Off: 2, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: packet.LinkPiece, SkipTrue: 1}, bpf.RetConstant{Val: linkSocket},
		bpf.LoadIndirect{Off: 1, Size: 1}, bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(packet.Lanes)}, bpf.RetA{},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: packet.FirstSealed, SkipTrue: 4},
		bpf.LoadIndirect{Off: uint32(packet.MarkOffset), Size: 1}, bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: packet.Mark},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(packet.LeaseLane), SkipTrue: 1}, bpf.RetA{},
		bpf.RetConstant{Val: uint32(packet.SetupLane)},
	)
}
