package notify

import (
	"time"

	"golang.org/x/time/rate"
)

// A rank says how much a post matters. Each leaves a further quarter of the day's messages,
// and a further request, to those before it.
type rank int

const (
	alarm    rank = iota // a report or a removal that the admin has not heard of
	news                 // anything else that is urgent and new
	reminder             // an urgent matter again
	routine
	ranks
)

// What one daemon may send to one server. From one address, ntfy.sh takes 60 requests
// at once and then one every 5 s, and 250 messages a day.
const (
	requestsAtOnce = 40
	requestEvery   = 8 * time.Second
	// Half of a day's messages may go at once, and the rest are spread over it.
	messagesADay = 200
)

// A budget is one hook's share of what its server takes. A post that fails costs only
// a request, so that an outage leaves the day's messages for afterwards.
type budget struct{ requests, messages *rate.Limiter }

func newBudget(sharers int) budget {
	share := func(atOnce int, every time.Duration) *rate.Limiter {
		return rate.NewLimiter(rate.Every(every*time.Duration(sharers)), max(atOnce/sharers, 1))
	}
	return budget{share(requestsAtOnce, requestEvery), share(messagesADay/2, 24*time.Hour/(messagesADay/2))}
}

// wait returns how long it is until some posts of a rank can be afforded.
func (b budget) wait(r rank, posts int) time.Duration {
	shortOf := func(l *rate.Limiter, mostPerRank float64) time.Duration {
		reserved := float64(r) * min(float64(l.Burst()-1)/float64(ranks), mostPerRank)
		return time.Duration(max(reserved+float64(posts)-l.Tokens(), 0) / float64(l.Limit()) * float64(time.Second))
	}
	return max(shortOf(b.requests, 1), shortOf(b.messages, messagesADay))
}
