package ledger

import (
	"errors"
	"math/bits"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A job or a set whose record is lost has left traces in the index and in the audit log.

func (p *patcher) readJobs(Writer) error {
	indexed := func(key, _ []byte) error {
		p.known[serialIn(key[1:])] = "its analyst is not known"
		return nil
	}
	return errors.Join(
		loader(poolKind, infallible(func(r *schema.Pool) { p.pool = r }))(p.store),
		loader(jobKind, infallible(func(r *schema.Job) { p.jobs[r.Order.Id] = r }))(p.store),
		p.store.Scan(listKey(jobIDList), indexed),
		loader(auditKind, p.readAuditEntry)(p.store),
	)
}

// readAuditEntry goes by the words that releases have stored.
func (p *patcher) readAuditEntry(key []byte, entry *schema.AuditEntry) error {
	for _, id := range jobsMadeBy(entry) {
		p.known[id] = entry.Actor
	}
	verb, rest, _ := strings.Cut(entry.Action, " ")
	ids, namesSerial := idsIn(rest), len(key) == len(numberKey(auditKind, 0, 0))
	switch {
	case len(ids) == 0:
	case verb == "deleted":
		p.deleted[ids[0]] = true
	case verb == "began" && p.gaps.Have(numberKey(setKind, ids[0])):
		p.known[ids[0]] = entry.Actor
	case verb == "lifted" && namesSerial:
		delete(p.disputes, serialIn(key[8:]))
		p.liftedAt[serialIn(key[8:])] = serialIn(key)
	case verb == "disputed" && namesSerial:
		_, shards, _ := strings.Cut(strings.TrimSuffix(rest, " gave another answer when run again"), ": shards ")
		from, to, _ := strings.Cut(shards, " to ")
		first, _ := strconv.ParseUint(from, 10, 64) // the dispute counts without them
		last, _ := strconv.ParseUint(to, 10, 64)
		p.disputes[serialIn(key[8:])] = &schema.Verdict{Job: ids[0], Start: first, Level: uint32(bits.Len64(last - first)), Index: serialIn(key), Time: entry.Time}
	}
	return nil
}

// jobsMadeBy returns those that a submission or a stop has made.
func jobsMadeBy(entry *schema.AuditEntry) []uint64 {
	names, submitted := strings.CutPrefix(entry.Action, submittedJob)
	if !submitted {
		_, names, _ = strings.Cut(entry.Action, stoppedAsJob)
	}
	return idsIn(names)
}

func idsIn(words string) (ids []uint64) {
	for word := range strings.FieldsSeq(words) {
		if id, err := ParseJobName(strings.TrimSuffix(word, ",")); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
