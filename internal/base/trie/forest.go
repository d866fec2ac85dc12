package trie

import (
	"iter"
	"sync"

	"qmesh/internal/base/wire"
)

// A Forest is four final sets under one branch, which is node 0. The children of node i are 4i+1 to 4i+4.
type Forest [fanout]Set

// Nodes bounds the nodes' numbers.
const Nodes = (1<<(digitBits*(maxDepth+2)) - 1) / (fanout - 1)

func kidIndex(index, i int) int { return fanout*index + 1 + i }

func (f Forest) top() *node {
	n := new(node)
	for i, s := range f {
		n.kids[i] = s.root
	}
	n.hash = hashOf(n.encode())
	return n.sum()
}

// FinalizeAtOnce hashes most of what each set's Finalize would, on many processors. It pays after hundreds of changes.
func (f Forest) FinalizeAtOnce() {
	var work sync.WaitGroup
	for _, s := range f {
		for i := range fanout {
			if kid := s.root.kid(i); kid != nil && kid.state == draft {
				work.Go(kid.finalize)
			}
		}
	}
	work.Wait()
}

// Root returns the commitment to every record.
func (f Forest) Root() wire.Hash { return f.top().hash }

// Since yields the nodes that differ from old's, parents first, and nil for each that is gone. With no old it yields all.
func (f Forest) Since(old *Forest) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var was *node
		if old != nil {
			was = old.top()
		}
		differ(f.top(), was, 0, func(index int, n *node) bool {
			if n == nil {
				return yield(index, nil)
			}
			return yield(index, n.encode())
		})
	}
}

// A Lack asks for a node. It is twice the node's number, and one more if the asker holds nothing below that.
type Lack uint32

// The first requests of a device that holds an older forest, and of one that holds none.
const (
	Changes    Lack = 0
	Everything Lack = 1
)

const (
	// MaxLacks is how many nodes one request asks for.
	MaxLacks = 512
	// foresight is how many levels of branches come with one that is asked for, to save the round trips for them.
	foresight = 3
)

// Supply yields what some lacks ask for, each node after its ancestors, so that all can be checked against the root. It goes
// on for about budget bytes, or until it has answered one lack. A lack may be of another forest, whose shape differs.
func (f Forest) Supply(lacks []Lack, budget int, yield func(index int, data []byte)) {
	s := supply{top: f.top(), sent: map[int]bool{}, budget: budget, yield: yield}
	for i, lack := range lacks {
		if i > 0 && s.budget <= 0 {
			return
		}
		index, levels := int(lack/2), foresight
		if lack%2 == 1 {
			levels = everyLevel
		}
		if !s.sent[index] {
			s.below(s.path(index), index, levels)
		}
	}
}

const everyLevel = -1

type supply struct {
	top    *node
	sent   map[int]bool
	budget int
	leaves int
	yield  func(int, []byte)
}

// send leaves out a leaf that is over the budget, unless it is the first.
func (s *supply) send(n *node, index int) {
	if n == nil || s.sent[index] {
		return
	}
	const framing = 12
	data := n.encode()
	if s.budget -= len(data) + framing; n.leaf != nil {
		if s.leaves++; s.budget < 0 && s.leaves > 1 {
			return
		}
	}
	s.sent[index] = true
	s.yield(index, data)
}

// path sends a node and its ancestors, as far as they exist.
func (s *supply) path(index int) *node {
	n := s.top
	if index > 0 {
		n = s.path((index - 1) / fanout).kid((index - 1) % fanout)
	}
	s.send(n, index)
	return n
}

// below sends some levels of branches, or with everyLevel or less, every branch and leaf.
func (s *supply) below(n *node, index, levels int) {
	for i := 0; i < fanout && levels != 0 && s.budget > 0; i++ {
		if kid := n.kid(i); kid != nil && (levels < 0 || kid.leaf == nil) {
			s.send(kid, kidIndex(index, i))
			s.below(kid, kidIndex(index, i), levels-1)
		}
	}
}

// LackOf returns the request for a node of Since, if it is a leaf. The branches come with their leaves.
func LackOf(index int, data []byte) (Lack, bool) {
	return Lack(2 * index), len(data) == 0 || data[0] == leafTag
}
