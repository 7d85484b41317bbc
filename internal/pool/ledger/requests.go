package ledger

import (
	"bytes"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A client that hears nothing sends its request again, and cannot call the first copy back. That may
// arrive after the second, and after later changes that it would undo. So the ledger remembers
// which requests have had their answer, and their other copies change nothing.

// A request is forgotten once it is a week old and so many others have followed it. So a clock that jumps forgets no recent one.
// mostRequests bounds the memory that a flood can take, and is two minutes of one token's full rate.
const (
	requestSeconds = 7 * 24 * 3600
	leastRequests  = 10_000
	mostRequests   = 250_000
)

var (
	// ErrRevoked refuses a command whose token was revoked or replaced while its request was under way.
	ErrRevoked error = Refusal("the token was revoked")
	// ErrRefusedBefore refuses a copy of a request whose sender has been told that it had no effect.
	ErrRefusedBefore error = Refusal("an earlier try of this request was refused: send it as a new request")
)

// A requestBook has the requests that were answered lately.
type requestBook struct {
	*clerk
	requests      []*schema.Request // oldest first
	requestsByKey map[string]*schema.Request
}

// Request returns the answered request with a key, or nil.
func (book *requestBook) Request(key []byte) *schema.Request { return book.requestsByKey[string(key)] }

// carryOutOnce carries out a command, unless its token is void or its request has had its answer.
func (l *Ledger) carryOutOnce(command *schema.Command) error {
	origin := command.Origin
	if origin == nil {
		return l.carryOut(command)
	}
	if !bytes.Equal(l.Account(command.Actor).GetTokenHash(), origin.TokenHash) {
		return ErrRevoked
	}
	if earlier := l.Request(origin.Request); earlier.GetRefused() {
		return ErrRefusedBefore
	} else if earlier != nil {
		l.outcome.Job, l.outcome.Repeated = earlier.Job, true
		l.forgetUploadsOfRepeat(command, l.Job(earlier.Job))
		return nil
	}
	err := l.carryOut(command)
	if err == nil && len(origin.Request) > 0 {
		l.rememberRequest(&schema.Request{Key: bytes.Clone(origin.Request), Index: l.index, Time: l.time, Refused: origin.Refused, Job: l.outcome.Job})
	}
	return err
}

// forgetUploadsOfRepeat keeps the files that were sent once more with a repeated request from waiting for their job, and so outliving it.
func (l *Ledger) forgetUploadsOfRepeat(command *schema.Command, made *Job) {
	var uploads []contract.Hash
	if change := command.GetConfigure(); change != nil && (l.Job(change.Job) != nil || l.RulesVersion() >= 5) {
		uploads = reportsIn(change.Settings)
	} else if command.GetSubmit() != nil && made != nil && made.contract != nil {
		uploads = made.sources()
	}
	for _, form := range command.GetSubmitVariants().GetForms() {
		if again, err := newJob(&schema.Job{Order: form.Order}); err == nil && isHash(form.Order.SubmittedKernel) {
			uploads = append(uploads, again.sources()...)
		}
	}
	l.noteArrived(command.Actor, uploads)
	l.unused.blobs = append(l.unused.blobs, uploads...)
}

func (book *requestBook) rememberRequest(request *schema.Request) {
	book.indexRequest(request)
	book.save(numberKey(requestKind, request.Index), request)
	// Two go for each that comes, so a burst drains away, and no command takes long.
	for range 2 {
		oldest, kept := book.requests[0], len(book.requests)
		if kept > mostRequests || kept > leastRequests && book.time-oldest.Time > requestSeconds {
			delete(book.requestsByKey, string(oldest.Key))
			book.save(numberKey(requestKind, oldest.Index), nil)
			book.requests = book.requests[1:]
		}
	}
}

func (book *requestBook) indexRequest(request *schema.Request) {
	book.requests = append(book.requests, request)
	book.requestsByKey[string(request.Key)] = request
}
