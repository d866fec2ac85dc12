package datagram

// A Tally is a device's own digest, with the numbers that it needs to read another's.
type Tally struct {
	Digest Digest
	// Barred is the whole number of barred keys, of which a digest has only the low 16 bits. Members is how many more could be barred.
	Barred, Members int
}

// A Gap is how many more keys a device may have barred than a peer, and how many fewer. Neither number is negative.
type Gap struct{ Lead, Lag int }

// A Side is where a device stands beside a peer.
type Side uint8

// The sides. A digest's number starts again at 65,536, so a wide gap can be Unknown.
const (
	Level Side = iota
	Ahead
	Behind
	Unknown
)

// Side says which way the gap lies.
func (g Gap) Side() Side {
	switch {
	case g.Lead > 0 && g.Lag > 0:
		return Unknown
	case g.Lead > 0:
		return Ahead
	case g.Lag > 0:
		return Behind
	}
	return Level
}

// A gap of up to narrow keys is taken as it looks. The other reading needs a removal of over 64,000 that is as nearly a whole lap.
const narrow = 1024

// Compare returns the gap to a peer's digest, whatever number that claims.
func (t Tally) Compare(theirs Digest) Gap {
	lead, lag := int(uint16(t.Digest>>sumBits-theirs>>sumBits)), int(uint16(theirs>>sumBits-t.Digest>>sumBits))
	switch {
	case lead > t.Barred, lag <= narrow:
		return Gap{Lag: lag}
	case lag > t.Members, lead <= narrow:
		return Gap{Lead: lead}
	}
	return Gap{Lead: lead, Lag: lag}
}
