package ledger

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Writer takes the ledger's changes to its store. It copies its arguments.
type Writer = keyvalue.Writer

// A Ledger is the replicated state of a pool. What its methods return belongs
// to it: callers read, and copy what they keep.
//
// It is made of parts that have their own state. Each part can reach only those that it embeds:
//
//	voteBook     counts votes into blocks, judges their voters, and recounts after a catch
//	voteCounter  says what a block's votes come to, and changes nothing
//	valueBook    where a job's values are, from its first vote until it ends
//	fileBook     what analysts have uploaded, and which objects must be kept
//	jobBook      which jobs and sets there are, and which rest on which
//	workerBook   the workers, their owners and their track records
//	accountBook  analysts, operators and invitations
//	requestBook  the requests that have had their answer
//	commonState  the command being applied, and what is yet to be saved
//
// The Ledger's own methods are the commands that concern several parts, and its checkpoints.
type Ledger struct {
	*commonState
	accountBook
	requestBook
	workerBook
	jobBook
	fileBook
	valueBook
	voteCounter
	voteBook

	unreadable error
}

// A commonState holds what every part of the ledger needs to carry out a command, and to have its changes saved.
type commonState struct {
	rules   Rules
	pool    *schema.Pool
	secret  cipher.Block
	unsaved unsaved
	charges
	aside func(work func())
	alone func()
	// lastAudit is not stored, so no rule may read it.
	lastAudit AuditMark

	// stored has what is not in memory. A ledger that was not loaded has no store, and keeps everything.
	stored Reader
	// indexed says that checkpoints keep the index up, which index.go explains.
	indexed bool
	census  *schema.Census
	// storedTotals are the index's, and only checkpoints use them. absent has the shares of the jobs and sets that are not in memory.
	storedTotals, absent totals
	// checkpoints counts those since the ledger was loaded. It is the caches' clock.
	checkpoints uint64
	// onChange is [jobBook.noteChange].
	onChange func(*Job)

	// The command being applied.
	index   uint64
	time    int64
	store   Writer
	outcome Outcome
	// toReview has the blocks that it has yet to count again.
	toReview []BlockRef
}

// New returns the ledger of a pool that has not been founded.
func New(rules Rules) *Ledger {
	c := &commonState{rules: rules, pool: &schema.Pool{}, unsaved: unsaved{records: map[string]record{}}, aside: func(work func()) { work() }, alone: func() {}}
	c.totals = room.NewTotals()
	l := &Ledger{commonState: c, accountBook: newAccountBook(c), workerBook: newWorkerBook(c), jobBook: newJobBook(c)}
	c.census, c.storedTotals, c.absent = &schema.Census{}, totals{}, totals{}
	c.onChange, l.readPagesBack = l.noteChange, l.readBack
	l.requestBook = requestBook{commonState: c, requestsByKey: map[string]*schema.Request{}}
	l.fileBook = newFileBook(c, &l.jobBook)
	l.valueBook = valueBook{c, &l.jobBook, &l.workerBook, &l.fileBook, map[uint64]batches{}, map[uint64][]*schema.Crate{}}
	l.voteCounter = voteCounter{c, &l.jobBook, &l.workerBook}
	l.voteBook = voteBook{commonState: c, jobBook: &l.jobBook, workerBook: &l.workerBook, valueBook: &l.valueBook, voteCounter: &l.voteCounter}
	return l
}

// SetAside gives the ledger a way to do the slow part of a command. aside must call work, which
// changes nothing that a view shows. So others may read the ledger meanwhile, as it was before the command.
func (c *commonState) SetAside(aside func(work func())) { c.aside = aside }

// Pool returns the pool's own record.
func (c *commonState) Pool() *schema.Pool { return c.pool }

// Founded reports whether the pool has started.
func (c *commonState) Founded() bool { return c.pool.Rules != 0 }

// announce saves a job, and tells the caller of Apply that it has changed.
func (c *commonState) announce(j *Job) {
	c.saveJob(j)
	if !j.announced {
		j.announced, c.outcome.Changed = true, append(c.outcome.Changed, j)
	}
}

// SecretBytes is the size of the pool's secret.
const SecretBytes = 32

func (c *commonState) useSecret(secret []byte) error {
	if len(secret) != SecretBytes {
		return refuse("the pool's secret must have %d bytes", SecretBytes)
	}
	c.secret, _ = aes.NewCipher(secret) // fails only on a key of another size
	return nil
}
