package transport

import (
	"slices"

	"golang.org/x/net/bpf"

	"qmesh/internal/network/packet"
)

// An admission says whose removals join RemovalQueue. others covers those with neither kind of ticket.
type admission struct {
	tickets, shutTickets []uint32
	others               bool
}

type program = []bpf.Instruction

// The program's variables.
const senderCell, spillsCell = 0, 1

// sortProgram follows that of the floods, and returns the number of a datagram's socket. X is the offset past the relays' headers.
func sortProgram(offset uint32, a admission) program {
	p := program{bpf.LoadConstant{Dst: bpf.RegX, Val: offset}}
	for range packet.MaxRelays {
		p = append(append(p, load(0, 1)...),
			bpf.JumpIf{Cond: bpf.JumpLessThan, Val: packet.Forward, SkipTrue: 7},
			bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: packet.Forwarded, SkipTrue: 6},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: packet.Introduce, SkipTrue: 2},
			bpf.LoadConstant{Val: 1 + 8}, bpf.Jump{Skip: 1},
			bpf.LoadConstant{Val: 1 + 32},
			bpf.ALUOpX{Op: bpf.ALUOpAdd}, bpf.TAX{},
		)
	}
	checks, others := to(int(packet.OrderLane)), to(int(packet.OrderLane))
	if a.others {
		others = to(RemovalQueue)
	}
	byTicket := slices.Concat(ifAmong(a.tickets, to(RemovalQueue)), ifAmong(a.shutTickets, checks))
	inLane := func(lane packet.Lane) program { return when(bpf.JumpEqual, uint32(lane), to(int(lane))) }
	piece := slices.Concat(
		load(2, 1), when(bpf.JumpEqual, packet.LinkPiece, to(linkQueue)),
		load(1, 1), program{bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(packet.Lanes)}},
		inLane(packet.LeaseLane), inLane(packet.SetupLane), inLane(packet.DataLane),
		load(packet.PieceTicketOffset, 2), byTicket, others,
	)
	sealed := slices.Concat(
		load(packet.MarkOffset, 1), when(bpf.JumpEqual, packet.Mark+uint32(packet.LeaseLane), to(int(packet.LeaseLane))),
		when(bpf.JumpNotEqual, packet.Mark, to(int(packet.SetupLane))),
		program{bpf.LoadExtension{Num: bpf.ExtLen}, bpf.ALUOpX{Op: bpf.ALUOpSub}}, when(bpf.JumpLessOrEqual, packet.LongestCheck, checks),
		load(packet.TicketOffset, 2), byTicket, others,
	)
	return slices.Concat(p, load(0, 1),
		when(bpf.JumpLessOrEqual, tunnelData, to(int(packet.DataLane))),
		when(bpf.JumpBitsSet, packet.LinkBits, to(linkQueue)),
		when(bpf.JumpEqual, packet.FirstRequest, checks),
		when(bpf.JumpEqual, packet.FirstPiece, piece),
		when(bpf.JumpEqual, packet.FirstSealed, sealed),
		to(int(packet.SetupLane)),
	)
}

// load reads past X. A load that failed would end the program, and let a flood of short datagrams go round the spill.
func load(offset, size int) program {
	short := to(int(packet.OrderLane))
	return slices.Concat(program{
		bpf.LoadExtension{Num: bpf.ExtLen}, bpf.JumpIfX{Cond: bpf.JumpLessThan, SkipTrue: 2}, bpf.ALUOpX{Op: bpf.ALUOpSub},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(offset + size), SkipTrue: uint8(len(short))},
	}, short, program{bpf.LoadIndirect{Off: uint32(offset), Size: size}})
}

func to(queue int) program {
	choose := func(socket int) program { return program{bpf.RetConstant{Val: uint32(socket)}} }
	if queue == RemovalQueue {
		return choose(queue)
	}
	return slices.Concat(program{bpf.LoadScratch{N: spillsCell}}, when(bpf.JumpBitsSet, 1<<queue, choose(queues+queue)), choose(queue))
}

func when(test bpf.JumpTest, value uint32, then program) program {
	return append(program{bpf.JumpIf{Cond: test, Val: value, SkipTrue: 1}, bpf.Jump{Skip: uint32(len(then))}}, then...)
}

// ifAmong takes at most 255 values.
func ifAmong(values []uint32, then program) (p program) {
	if len(values) == 0 {
		return nil
	}
	for i, value := range slices.Sorted(slices.Values(values)) {
		p = append(p, bpf.JumpIf{Cond: bpf.JumpEqual, Val: value, SkipTrue: uint8(len(values) - i)})
	}
	return append(append(p, bpf.Jump{Skip: uint32(len(then))}), then...)
}
