// Package canvass lets a voucher put one question to many devices. Each is asked through its own site's voucher,
// so the asker needs no path to thousands of laptops. Nothing is sent until somebody asks.
//
//	asker --canvass--> collector --question--> device
//	asker <--answer--- collector <--answer---- device
//
// Only vouchers in good standing may ask or collect, and only they see an answer. A collector can
// drop or invent one, so an answer that matters bears its device's signature.
package canvass

import (
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// firstByte sets these datagrams apart on their channel. Earlier releases ignore it.
const firstByte = 64

const (
	// perCanvass is how many devices one datagram names.
	perCanvass = 32
	// maxQuestion bounds what a collector repeats to each of them.
	maxQuestion = 128
	// An asker asks askRate devices a second, and a collector no more than twice that. A device gives answerRate answers.
	askRate, answerRate = 2000, 100
	// backlog is how many datagrams may wait. The asker tries again.
	backlog = 1024
)

type kind uint8

const (
	// A canvass asks a collector to put Body to Devices, and a promise says that it will.
	canvass kind = iota + 1
	promise
	// A question puts Body to the receiver, for Asker.
	question
	// An answer carries Body from Devices[0] towards Asker.
	answer
	// A part is like an answer, but Body is only one Piece of it. Earlier releases ignore it.
	part
)

type message struct {
	Kind kind `cbor:"1,keyasint"`
	// ID is the asker's, and random, so that no old answer passes for a new one.
	ID      uint64     `cbor:"2,keyasint"`
	Asker   wire.Key   `cbor:"3,keyasint,omitzero"`
	Devices []wire.Key `cbor:"4,keyasint,omitempty"`
	Body    []byte     `cbor:"5,keyasint,omitempty"`
	Piece   *piece     `cbor:"6,keyasint,omitempty"`
}

// Config is what New needs.
type Config struct {
	View func() *view.View
	// Send is unreliable, and hides the datagram from all but its receiver.
	Send func(to wire.Key, datagram []byte)
	// Answer returns this device's answer to a question, or nil for none.
	Answer func(question []byte) []byte
}

// A Node is one device's part in canvasses.
type Node struct {
	cfg                 Config
	inbox               chan *datagram
	relaying, answering *rate.Limiter

	mu        sync.Mutex
	inquiries map[uint64]*inquiry
	// long is the last answer that was longer than a piece.
	long longAnswer
}

type datagram struct {
	from wire.Key
	body []byte
}

// New returns a node, which does nothing until Run.
func New(cfg Config) *Node {
	return &Node{
		cfg: cfg, inbox: make(chan *datagram, backlog), inquiries: map[uint64]*inquiry{},
		relaying: rate.NewLimiter(2*askRate, 2*askRate), answering: rate.NewLimiter(answerRate, answerRate),
	}
}

// Receive takes a datagram if it is of this package. The transport has authenticated its sender. It never blocks.
func (n *Node) Receive(from wire.Key, body []byte) (taken bool) {
	if len(body) == 0 || body[0] != firstByte {
		return false
	}
	if _, member := n.cfg.View().Member(from); member {
		select {
		case n.inbox <- &datagram{from, body[1:]}:
		default:
		}
	}
	return true
}

// Run serves until done is closed.
func (n *Node) Run(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case d := <-n.inbox:
			if m, err := wire.Decode[message](d.body); err == nil {
				n.handle(d.from, m)
			}
		}
	}
}

// MayAsk reports whether devices answer a key.
func MayAsk(v *view.View, key wire.Key) bool { return v.IsVoucher(key) && !v.IsSuspended(key) }

func (n *Node) handle(from wire.Key, m message) {
	switch v := n.cfg.View(); {
	case (m.Kind == answer || m.Kind == part) && len(m.Devices) == 1:
		n.answered(v, from, m)
	case !MayAsk(v, from), len(m.Body) > maxQuestion, len(m.Devices) > perCanvass:
	case m.Kind == canvass:
		n.collect(v, from, m)
	case m.Kind == promise:
		n.with(m.ID, func(q *inquiry) { q.promised[from] = true })
	case m.Kind == question && MayAsk(v, m.Asker) && n.answering.Allow():
		reply := message{Kind: answer, ID: m.ID, Asker: m.Asker, Devices: []wire.Key{v.Self}}
		if n.answerAgain(from, reply) {
			return
		}
		if reply.Body = n.cfg.Answer(m.Body); reply.Body != nil {
			n.remember(reply)
			n.send(from, reply)
		}
	}
}

func (n *Node) collect(v *view.View, asker wire.Key, m message) {
	n.send(asker, message{Kind: promise, ID: m.ID})
	for _, device := range m.Devices {
		if _, member := v.Member(device); member && n.relaying.Allow() {
			n.send(device, message{Kind: question, ID: m.ID, Asker: asker, Body: m.Body})
		}
	}
}

func (n *Node) answered(v *view.View, from wire.Key, m message) {
	switch own := m.Devices[0] == from; {
	case m.Asker == v.Self && (own || MayAsk(v, from)):
		n.with(m.ID, func(q *inquiry) { q.heard(m) })
	case own && MayAsk(v, v.Self) && MayAsk(v, m.Asker) && n.relaying.Allow():
		n.send(m.Asker, m)
	}
}

// send reaches this device itself without the network.
func (n *Node) send(to wire.Key, m message) {
	if to == n.cfg.View().Self {
		n.handle(to, m)
	} else {
		n.cfg.Send(to, slices.Concat([]byte{firstByte}, wire.Encode(m)))
	}
}
