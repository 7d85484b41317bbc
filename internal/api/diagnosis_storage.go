package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// storeReports are what [objects.Store.Inspect] found.
type storeReports struct {
	reports []objects.Report
	silent  []string
	// members say which ledgers are damaged.
	members []replica.Member
}

// checkStores always gives the bucket's state beside that of the disks, since full disks are a reason to move to one.
func checkStores(health *coordinator.Health, stores storeReports) client.Finding {
	found := checkDisks(health, stores.reports)
	if slices.ContainsFunc(stores.reports, func(r objects.Report) bool { return r.InBucket }) {
		bucket := checkBucket(stores)
		found.Message = bucket.Message + "; " + found.Message
		if bucket.Severity == client.Problem || found.Severity == client.Fine {
			found.Severity = bucket.Severity
		}
	}
	for _, m := range stores.members {
		if m.Damage != "" {
			found.Severity = client.Problem
			found.Message = fmt.Sprintf("%s's copy of the ledger is lost (%s): it is mended once a coordinator with a sound one leads, "+
				"so start every coordinator and stop none. If none is sound, back up the pool now; %s", m.Name, m.Damage, found.Message)
		}
	}
	return found
}

// checkDisks names every coordinator whose storage needs an operator, and says what is left for them to do.
func checkDisks(health *coordinator.Health, reports []objects.Report) client.Finding {
	var problems, warnings []string
	for _, report := range reports {
		free := fmt.Sprintf("%s of %s free", humanize.IBytes(report.FreeBytes), humanize.IBytes(report.TotalBytes))
		if measured := report.TotalBytes > 0; measured && report.Room() == 0 {
			problems = append(problems, fmt.Sprintf("%s's disk is full (%s)", report.Name, free))
		} else if measured && report.Room() < report.Reserve()/2 {
			warnings = append(warnings, fmt.Sprintf("%s's disk is nearly full (%s)", report.Name, free))
		}
		if report.Trouble != "" {
			problems = append(problems, fmt.Sprintf("%s cannot store or read objects: %s", report.Name, report.Trouble))
		} else if report.Lost > 0 {
			problems = append(problems, fmt.Sprintf("%s finds no copy of %d objects: a running job computes its own again, as does any job its kept files, inputs come back when their job is next submitted, and sealed outputs need a backup", report.Name, report.Lost))
		}
	}
	switch {
	case health.Full:
		return finding(client.Problem, "storage", "%s. All work is paused: make room, or cancel and delete jobs", strings.Join(problems, "; "))
	case len(problems) > 0:
		return finding(client.Problem, "storage", "%s", strings.Join(problems, "; "))
	case len(warnings) > 0:
		return finding(client.Warning, "storage", "%s: make room, or have old jobs deleted", strings.Join(warnings, "; "))
	case len(health.Hindrances) > 0:
		return finding(client.Warning, "storage", "%d jobs are held back: `tidepool status` tells their analysts why", len(health.Hindrances))
	}
	return finding(client.Fine, "storage", "no disk is near its reserve")
}

// checkBucket says that all data is in the bucket only if the leader has just listed it, and every coordinator names that bucket.
// The operator deletes the other copies on that word.
func checkBucket(stores storeReports) client.Finding {
	var leader objects.Report
	var places, settings []string
	for _, report := range stores.reports {
		if report.BucketFolder != "" {
			leader = report
		}
		place := report.Bucket
		if !report.InBucket {
			place = "no bucket"
		}
		places, settings = append(places, place), append(settings, report.Name+" has "+place)
	}
	const keep = "delete no other copy yet"
	switch {
	case len(slices.Compact(places)) > 1:
		return finding(client.Problem, "storage", "the coordinators name different buckets (%s): give each the same url and restart it, and %s", strings.Join(settings, ", "), keep)
	case len(stores.silent) > 0:
		return finding(client.Warning, "storage", "it is not known which bucket %s has: start it, and %s", strings.Join(stores.silent, ", "), keep)
	case leader.BucketFolder == "":
		return finding(client.Warning, "storage", "the bucket could not be listed just now: %s", keep)
	case leader.Missing > 0:
		return finding(client.Warning, "storage", "%d objects have yet to be copied to this pool's folder in the bucket, %s: %s", leader.Missing, leader.BucketFolder, keep)
	case leader.Lost > 0:
		return finding(client.Problem, "storage", "this pool's folder in the bucket, %s, lacks objects: %s", leader.BucketFolder, keep)
	case leader.Forked:
		return finding(client.Warning, "storage", "nothing is deleted from the bucket's folder %s, since coordinators have run on earlier copies of their disks: "+
			"once you are sure that these are the disks to keep, `tidepool pool new-epoch` moves the pool to a new folder", leader.BucketFolder)
	}
	return finding(client.Fine, "storage", "all bulk data is in the bucket's folder %s", leader.BucketFolder)
}
