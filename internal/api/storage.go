package api

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const theResult = "the job's result"

// checkStorage refuses to store so many more bytes for an analyst, if the disks or their quota lack the room.
func (s *server) checkStorage(l *ledger.Ledger, analyst, what string, bytes uint64) error {
	health := s.node.Health()
	switch stored, quota := l.StoredBy(analyst), ledger.QuotaOf(l.Account(analyst)); {
	case health.Full:
		return refuse(http.StatusInsufficientStorage, "the coordinators' disks are full: delete old jobs, or ask an operator to make room")
	case bytes > health.RoomBytes && !health.InBucket:
		return refuse(http.StatusInsufficientStorage, "%s may take %s, and the coordinators' disks have room for %s: delete old jobs, or ask an operator to make room",
			what, humanize.IBytes(bytes), humanize.IBytes(health.RoomBytes))
	case bytes > quota-min(stored, quota):
		return refuse(http.StatusInsufficientStorage, "%s may take %s, and you store %s of your quota of %s: delete old jobs, or ask an operator for more",
			what, humanize.IBytes(bytes), humanize.IBytes(stored), humanize.IBytes(quota))
	}
	return nil
}

func addDisks(coordinators []client.Coordinator, reports []objects.Report) {
	for _, report := range reports {
		for i := range coordinators {
			if coordinators[i].Name == report.Name {
				coordinators[i].Disk = &client.Disk{TotalBytes: report.TotalBytes, FreeBytes: report.FreeBytes, ObjectBytes: report.HeldBytes}
			}
		}
	}
}

// checkDisks names every coordinator whose storage needs an operator, and says what is left for them to do.
func checkDisks(health *coordinator.Health, reports []objects.Report) client.Finding {
	var problems, warnings []string
	var bucket objects.Report
	for _, report := range reports {
		if report.BucketFolder != "" {
			bucket = report
		}
		free := fmt.Sprintf("%s of %s free", humanize.IBytes(report.FreeBytes), humanize.IBytes(report.TotalBytes))
		switch measured := report.TotalBytes > 0; {
		case measured && report.Room() == 0:
			problems = append(problems, fmt.Sprintf("%s's disk is full (%s)", report.Name, free))
		case report.Trouble != "":
			problems = append(problems, fmt.Sprintf("%s cannot store: %s", report.Name, report.Trouble))
		case report.Lost > 0:
			problems = append(problems, fmt.Sprintf("%s finds no copy of %d objects: a running job computes its own again, inputs come back when their job is next submitted, and sealed outputs need a backup", report.Name, report.Lost))
		case measured && report.Room() < report.Reserve()/2:
			warnings = append(warnings, fmt.Sprintf("%s's disk is nearly full (%s)", report.Name, free))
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
		return finding(client.Warning, "storage", "%d jobs are held back by their room or quota: `tidepool status` tells their analysts why", len(health.Hindrances))
	case bucket.Missing > 0:
		return finding(client.Warning, "storage", "%d objects have yet to be copied to this pool's folder in the bucket, %s: delete no other folder", bucket.Missing, bucket.BucketFolder)
	case bucket.BucketFolder != "":
		return finding(client.Fine, "storage", "all bulk data is in the bucket's folder %s, and no disk is near its reserve", bucket.BucketFolder)
	}
	return finding(client.Fine, "storage", "no disk is near its reserve")
}

func checkProgress(health *coordinator.Health) client.Finding {
	if health.Stall != "" {
		return finding(client.Problem, "progress", "%s: see the other findings, and the leader's log", health.Stall)
	}
	return finding(client.Fine, "progress", "no work stands still")
}
