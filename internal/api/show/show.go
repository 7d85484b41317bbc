// Package show turns those of the ledger's records that several parts of the API answer with into package client's types.
package show

import (
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Time takes Unix seconds, or 0 for never.
func Time(unix int64) time.Time {
	if unix == 0 {
		return time.Time{}
	}
	return time.Unix(unix, 0).UTC()
}

// States lacks that of a deleted job, which is never shown.
var States = map[schema.State]client.State{
	schema.State_STATE_RUNNING:   client.Running,
	schema.State_STATE_SEALED:    client.Sealed,
	schema.State_STATE_SCREENED:  client.Screened,
	schema.State_STATE_FAILED:    client.Failed,
	schema.State_STATE_CANCELLED: client.Cancelled,
}

// State is a job's as an analyst sees it. To the ledger, a pause is a setting.
func State(j *ledger.Job) client.State {
	if j.Settings().Paused {
		return client.Paused
	}
	return States[j.State()]
}

// Account has neither the token nor what the account stores.
func Account(account *schema.Account) client.Account {
	view := client.Account{Name: account.Name, Role: client.Operator, Revoked: len(account.TokenHash) == 0, Created: Time(account.Created)}
	if account.Role == schema.Role_ROLE_ANALYST {
		view.Role, view.Share, view.QuotaBytes = client.Analyst, ledger.ShareOf(account), ledger.QuotaOf(account)
	}
	return view
}

// Dispute returns nil for a job that has none. It names the job that the fault arose in only as the reader may know it.
func Dispute(l *ledger.Ledger, j *ledger.Job, reader string) *client.Dispute {
	verdict := j.Dispute()
	if verdict == nil {
		return nil
	}
	dispute := &client.Dispute{FirstShard: verdict.Start, Shards: 1 << verdict.Level, Found: Time(verdict.Time)}
	if verdict.Job != j.ID() {
		dispute.Source = l.SourceName(reader, verdict.Job)
	}
	return dispute
}

// TwoVoteShards returns how many of a sealed job's shards rest on two votes, or nil if that is not known.
func TwoVoteShards(l *ledger.Ledger, j *ledger.Job) *uint64 {
	if shards, known := l.TwoVoteShards(j); known {
		return &shards
	}
	return nil
}
