package api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

type route struct {
	method, path string
	rights       gate.Rights
	serve        gate.Handler
}

// withBody gives a handler the request's JSON.
func withBody[T any](serve func(*gate.Call, T) (any, error)) gate.Handler {
	return func(c *gate.Call) (any, error) {
		var body T
		stop := c.ShowLife() // a long body takes seconds on a slow link
		err := c.Decode(exchange.MaxJSONBytes, &body)
		if stop(); err != nil {
			return nil, err
		}
		return serve(c, body)
	}
}

// ofOwnJob gives a handler the job or set in the request's path, if the caller may change it.
func (s *server) ofOwnJob(serve func(*gate.Call, jobs.Snapshot) (any, error)) gate.Handler {
	return func(c *gate.Call) (any, error) {
		job, err := s.jobs.OwnJob(c)
		if err != nil {
			return nil, err
		}
		return serve(c, job)
	}
}

func (s *server) routes() []route {
	const analysts, operators, page = gate.Analysts, gate.Operators, gate.Page
	return []route{
		{http.MethodGet, "/me", analysts | operators | page, s.gate.GetMe},
		{http.MethodPost, "/session", analysts | operators, s.gate.SignIn},
		{http.MethodDelete, "/session", analysts | operators | page, s.gate.SignOut},
		{http.MethodGet, "/authority", analysts | operators, s.operator.GetAuthority},
		{http.MethodGet, "/fleet", analysts | operators | page, s.operator.GetFleet},

		{http.MethodPut, "/blobs/{hash}", analysts, s.uploads.PutBlob},
		{http.MethodPost, "/blobs/{hash}", analysts, s.uploads.JoinBlob},
		{http.MethodPost, "/blobs/{hash}/chunks", analysts, s.uploads.PutChunks},
		{http.MethodPost, "/blobs/missing", analysts, s.uploads.ListMissingChunks},
		{http.MethodGet, "/estimate", analysts, s.estimate.GetEstimate},
		{http.MethodPost, "/sets", analysts, withBody(s.control.OpenSet)},
		{http.MethodGet, "/sets", analysts, s.control.FindSet},
		{http.MethodPost, "/jobs", analysts, withBody(s.control.SubmitJob)},
		{http.MethodGet, "/jobs", analysts | page, s.jobs.ListJobs},
		{http.MethodGet, "/jobs/{job}", analysts | page, s.jobs.GetJob},
		{http.MethodPatch, "/jobs/{job}", analysts | page, withBody(s.control.ChangeJob)},
		{http.MethodDelete, "/jobs/{job}", analysts, s.ofOwnJob(s.control.DeleteJob)},
		{http.MethodPost, "/jobs/{job}/cancel", analysts | page, s.ofOwnJob(s.control.CancelJob)},
		{http.MethodPost, "/jobs/{job}/stop", analysts, withBody(s.control.StopJob)},
		{http.MethodPost, "/jobs/{job}/seal", analysts, s.ofOwnJob(s.control.SealJob)},
		{http.MethodPost, "/jobs/{job}/extend", analysts | page, withBody(s.control.ExtendJob)},
		{http.MethodGet, "/jobs/{job}/contract", analysts, s.jobs.GetContract},
		{http.MethodGet, "/jobs/{job}/files/{hash}", analysts, s.ofOwnJob(s.results.GetJobFile)},
		{http.MethodGet, "/jobs/{job}/inputs/{name}/{part}", analysts, s.ofOwnJob(s.results.GetInputPart)},
		{http.MethodGet, "/jobs/{job}/outputs/{output}/{part}", analysts, s.results.GetOutputPart},
		{http.MethodGet, "/jobs/{job}/outputs", analysts | page, s.results.GetOutputs},
		{http.MethodGet, "/jobs/{job}/root", analysts, s.results.GetRoot},
		{http.MethodGet, "/jobs/{job}/kept/{output}", analysts, s.results.GetKeptFiles},
		{http.MethodGet, "/jobs/{job}/kept/{output}/digests", analysts | page, s.results.GetKeptDigests},
		{http.MethodGet, "/jobs/{job}/kept/{output}/{shard}", analysts | page, s.results.GetKeptFile},
		{http.MethodGet, "/jobs/{job}/preview", analysts | page, s.results.GetPreview},
		{http.MethodGet, "/jobs/{job}/export", analysts | page, s.results.GetExport},
		{http.MethodPut, "/jobs/{job}/report", analysts, s.ofOwnJob(s.reports.PutReport)},
		{http.MethodPut, "/jobs/{job}/private-report", analysts, s.ofOwnJob(s.reports.PutReport)},
		{http.MethodGet, "/jobs/{job}/report", analysts | page, s.reports.GetReport},

		{http.MethodGet, "/accounts", operators, s.operator.ListAccounts},
		{http.MethodPost, "/accounts", operators, withBody(s.operator.AddAccount)},
		{http.MethodPatch, "/accounts/{name}", operators, withBody(s.operator.ChangeAccount)},
		{http.MethodPost, "/accounts/{name}/token", operators, s.operator.RenewToken},
		{http.MethodDelete, "/accounts/{name}/token", operators, s.operator.RevokeToken},
		{http.MethodGet, "/invitations", operators, s.operator.ListInvitations},
		{http.MethodPost, "/invitations", operators, withBody(s.operator.AddInvitation)},
		{http.MethodDelete, "/invitations/{id}", operators, s.operator.RevokeInvitation},
		{http.MethodGet, "/workers", operators | page, s.operator.ListWorkers},
		{http.MethodGet, "/workers/{id}", operators, s.operator.GetWorker},
		{http.MethodPut, "/workers/{id}/ban", operators, s.operator.SetBan},
		{http.MethodDelete, "/workers/{id}/ban", operators, s.operator.SetBan},
		{http.MethodPut, "/workers/{id}/vouch", operators, s.operator.SetVouched},
		{http.MethodDelete, "/workers/{id}/vouch", operators, s.operator.SetVouched},
		{http.MethodGet, "/pool", operators | page, s.operator.GetPool},
		{http.MethodPatch, "/pool", operators, withBody(s.operator.ChangePool)},
		{http.MethodGet, "/pool/activity", operators | page, s.operator.GetActivity},
		{http.MethodGet, "/pool/keys", operators, s.operator.GetNodeKeys},
		{http.MethodGet, "/pool/jobs", operators, s.operator.ListLoads},
		{http.MethodPost, "/pool/jobs/{job}/cancel", operators, s.operator.CancelAnyJob},
		{http.MethodPost, "/pool/epoch", operators, s.operator.RaiseEpoch},
		{http.MethodPost, "/coordinators", operators, withBody(s.operator.AddCoordinator)},
		{http.MethodDelete, "/coordinators/{name}", operators, s.operator.RemoveCoordinator},
		{http.MethodPost, "/coordinators/{name}/drain", operators, s.operator.DrainCoordinator},
		{http.MethodDelete, "/gateways/{name}", operators, s.operator.RevokeGateway},
		{http.MethodGet, "/backup", operators, s.operator.GetBackup},
		{http.MethodGet, "/diagnosis", operators | page, s.doctor.GetDiagnosis},
		{http.MethodGet, "/audit", operators, s.operator.GetAuditLog},
	}
}

// answerRepeat gives what the first copy got, if it can.
func (s *server) answerRepeat(c *gate.Call, r gate.Repeat) (any, error) {
	if c.Method == http.MethodDelete && strings.HasPrefix(c.URL.Path, client.Prefix+"/coordinators/") {
		return s.operator.ReadPool()
	} else if c.Method == http.MethodDelete {
		return struct{}{}, nil
	}
	named, _ := ledger.ParseJobName(c.PathValue("job"))
	job, err := s.jobs.AnswerJob(c, cmp.Or(r.Job, named))
	if _, noJob := errors.AsType[*client.Error](err); noJob {
		return nil, gate.TookEffectBefore(r.Refusal)
	}
	return job, err
}
