package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/terms"
)

const (
	// maxTermsBytes holds dozens of spans of hours. Every machine of the office is sent them at each connection.
	maxTermsBytes = 1 << 10
	// An office's next change waits for termsRest, since each has the leader welcome all its machines again.
	termsRest = 500 * time.Millisecond
)

// makeOffice is for a new account, whose machines are those of an owner. It has no limits yet.
func makeOffice(account *schema.Account, owner string) error {
	account.Role, account.Owner, account.Terms = schema.Role_ROLE_OFFICE, norm.NFKC.String(cmp.Or(owner, account.Name)), terms.Terms{}.Encode()
	if strings.TrimSpace(account.Owner) == "" {
		return invalid("owner is blank")
	}
	return checkText("owner", account.Owner)
}

func viewTerms(encoded string) (view client.Terms, err error) {
	err = json.Unmarshal([]byte(encoded), &view)
	return view, err
}

func (s *server) getTerms(c *call) (any, error) { return viewTerms(c.account.Terms) }

func (s *server) changeTerms(c *call, change client.Terms) (any, error) {
	end, err := s.beginEdit(c)
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(termsRest, end)
	account, err := s.readAccount(c.account.Name)
	if err != nil {
		return nil, err
	}
	var office terms.Terms
	if err := office.Merge(account.Terms); err != nil {
		return nil, err
	}
	if change.Paused != nil || change.PausedUntil != nil {
		office.Resume()
	}
	encoded, err := json.Marshal(change)
	if err == nil {
		err = office.Merge(string(encoded))
	}
	if err != nil {
		return nil, invalidIf(err)
	}
	if account.Terms = office.Encode(); len(account.Terms) > maxTermsBytes {
		return nil, invalid("the terms take %d bytes, and may take %d: give fewer spans of hours", len(account.Terms), maxTermsBytes)
	}
	if _, err := s.do(c, &schema.Command{Op: &schema.Command_SetTerms{SetTerms: account.Terms}}); err != nil {
		return nil, err
	}
	return viewTerms(account.Terms)
}

// listMachines reads only the office's own workers, and lets the leader work after each millisecond.
func (s *server) listMachines(c *call) (any, error) {
	_, size, err := c.paging()
	if err != nil {
		return nil, err
	}
	after, err := c.number("after", math.MaxUint32-1)
	if err != nil {
		return nil, err
	}
	page, last := client.MachinePage{Machines: []client.Machine{}}, ledger.WorkerID(after)
	now, digest, survey := s.node.Date(), terms.Digest(c.account.Terms), s.lastSurvey.Load()
	err = s.node.WalkWorkers(last, ledger.WorkerFilter{Owner: c.account.Owner, AnySpelling: true}, func(_ *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) bool {
		if len(page.Machines) == size {
			page.Next = fmt.Sprint(last)
			return false
		}
		machine := client.Machine{ID: w.Number(), Name: w.Name(), State: client.MachineOffline, LastSeen: timeOf(survey.lastSeen(w))}
		switch presence, _, connected := d.Presence(w.ID()); {
		case w.Banned():
			machine.State = client.MachineBanned
		case w.Left():
			machine.State = client.MachineLeft
		case connected:
			describeConnected(&machine, presence, digest, now)
		}
		page.Machines, last = append(page.Machines, machine), w.ID()
		return true
	})
	return page, err
}

func describeConnected(m *client.Machine, presence dispatch.Presence, digest uint64, now time.Time) {
	offer := presence.Capacity
	m.State, m.LastSeen, m.Slots, m.Version, m.Platform = client.MachineAvailable, timeOf(now.Unix()), offer.Slots, presence.Version, presence.Platform
	if offer.Slots == 0 {
		m.State, m.Why = client.MachineResting, offer.Resting
	}
	switch offer.TermsDigest {
	case digest:
		m.Terms = client.TermsKept
	case 0:
		m.Terms = client.TermsUnknown
	default:
		m.Terms = client.TermsPending
	}
}
