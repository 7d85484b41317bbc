package api

import "net/http"

// Rights say who may use a route.
type rights uint8

const (
	analysts rights = 1 << iota
	operators
	offices
	// page lets the web page's session cookie stand in for a token.
	page
)

type route struct {
	method, path string
	rights       rights
	serve        handler
}

// A handler returns what to send as JSON, or a [download].
type handler = func(*server, *call) (any, error)

// withBody gives a handler the request's JSON, and its turn to make a change. A slow body keeps no turn from others.
func withBody[T any](serve func(*server, *call, T) (any, error)) handler {
	return withBodyOf(maxJSONBytes, serve)
}

func withBodyOf[T any](mostBytes int64, serve func(*server, *call, T) (any, error)) handler {
	return func(s *server, c *call) (any, error) {
		var body T
		stop := c.showLife() // a long body takes seconds on a slow link
		err := c.decode(mostBytes, &body)
		if stop(); err != nil {
			return nil, err
		}
		if err := s.beginChange(c); err != nil {
			return nil, err
		}
		return serve(s, c, body)
	}
}

// ofOwnJob gives a handler the job or set in the request's path, if the caller may change it.
func ofOwnJob(serve func(*server, *call, snapshot) (any, error)) handler {
	return func(s *server, c *call) (any, error) {
		if c.Method == http.MethodPost || c.Method == http.MethodDelete {
			if err := s.beginChange(c); err != nil {
				return nil, err
			}
		}
		job, err := s.ownJob(c)
		if err != nil {
			return nil, err
		}
		return serve(s, c, job)
	}
}

// inOwnSet refuses another's set as any change of a job is refused, whatever the body says.
func inOwnSet[T any](serve func(*server, *call, T) (any, error)) func(*server, *call, T) (any, error) {
	return func(s *server, c *call, body T) (any, error) {
		if _, err := s.ownJob(c); err != nil {
			return nil, err
		}
		return serve(s, c, body)
	}
}

var routes = []route{
	{http.MethodGet, "/me", analysts | operators | offices | page, (*server).getMe},
	{http.MethodPost, "/session", analysts | operators, (*server).signIn},
	{http.MethodDelete, "/session", analysts | operators | page, (*server).signOut},
	{http.MethodGet, "/authority", analysts | operators, (*server).getAuthority},
	{http.MethodGet, "/fleet", analysts | operators | page, (*server).getFleet},

	{http.MethodPut, "/blobs/{hash}", analysts, (*server).putBlob},
	{http.MethodPost, "/blobs/{hash}", analysts, (*server).joinBlob},
	{http.MethodPost, "/blobs/{hash}/chunks", analysts, (*server).putChunks},
	{http.MethodPost, "/blobs/missing", analysts, (*server).listMissingChunks},
	{http.MethodGet, "/estimate", analysts, (*server).getEstimate},
	{http.MethodPost, "/sets", analysts, withBody((*server).openSet)},
	{http.MethodGet, "/sets", analysts, (*server).findSet},
	{http.MethodPost, "/sets/{job}/forecast", analysts, withBody(inOwnSet((*server).tellForecast))},
	{http.MethodPost, "/sets/{job}/variants", analysts, withBodyOf(maxVariantsBytes, inOwnSet((*server).submitVariants))},
	{http.MethodPost, "/jobs", analysts, withBody((*server).submitJob)},
	{http.MethodGet, "/jobs", analysts | page, (*server).listJobs},
	{http.MethodGet, "/jobs/{job}", analysts | page, (*server).getJob},
	{http.MethodPatch, "/jobs/{job}", analysts | page, withBody((*server).changeJob)},
	{http.MethodDelete, "/jobs/{job}", analysts, ofOwnJob((*server).deleteJob)},
	{http.MethodPost, "/jobs/{job}/cancel", analysts | page, ofOwnJob((*server).cancelJob)},
	{http.MethodPost, "/jobs/{job}/stop", analysts, withBody((*server).stopJob)},
	{http.MethodPost, "/jobs/{job}/seal", analysts, ofOwnJob((*server).sealJob)},
	{http.MethodPost, "/jobs/{job}/checks", analysts, ofOwnJob((*server).startChecks)},
	{http.MethodPost, "/jobs/{job}/extend", analysts | page, withBody((*server).extendJob)},
	{http.MethodGet, "/jobs/{job}/contract", analysts, (*server).getContract},
	{http.MethodGet, "/jobs/{job}/files/{hash}", analysts, ofOwnJob((*server).getJobFile)},
	{http.MethodGet, "/jobs/{job}/inputs/{name}/{part}", analysts, ofOwnJob((*server).getInputPart)},
	{http.MethodGet, "/jobs/{job}/outputs/{output}/{part}", analysts, (*server).getOutputPart},
	{http.MethodGet, "/jobs/{job}/outputs", analysts | page, (*server).getOutputs},
	{http.MethodGet, "/jobs/{job}/root", analysts, (*server).getRoot},
	{http.MethodGet, "/jobs/{job}/kept/{output}", analysts, (*server).getKeptFiles},
	{http.MethodGet, "/jobs/{job}/kept/{output}/digests", analysts | page, (*server).getKeptDigests},
	{http.MethodGet, "/jobs/{job}/kept/{output}/{shard}", analysts | page, (*server).getKeptFile},
	{http.MethodGet, "/jobs/{job}/preview", analysts | page, (*server).getPreview},
	{http.MethodGet, "/jobs/{job}/table", analysts | page, (*server).getSweepTable},
	{http.MethodGet, "/jobs/{job}/export", analysts | page, (*server).getExport},
	{http.MethodPut, "/jobs/{job}/report", analysts, ofOwnJob((*server).putReport)},
	{http.MethodPut, "/jobs/{job}/private-report", analysts, ofOwnJob((*server).putReport)},
	{http.MethodGet, "/jobs/{job}/report", analysts | page, (*server).getReport},

	{http.MethodGet, "/office/machines", offices, (*server).listMachines},
	{http.MethodGet, "/office/terms", offices, (*server).getTerms},
	{http.MethodPatch, "/office/terms", offices, withBody((*server).changeTerms)},

	{http.MethodGet, "/accounts", operators, (*server).listAccounts},
	{http.MethodPost, "/accounts", operators, withBody((*server).addAccount)},
	{http.MethodPatch, "/accounts/{name}", operators, withBody((*server).changeAccount)},
	{http.MethodPost, "/accounts/{name}/token", operators, (*server).renewToken},
	{http.MethodDelete, "/accounts/{name}/token", operators, (*server).revokeToken},
	{http.MethodGet, "/invitations", operators, (*server).listInvitations},
	{http.MethodPost, "/invitations", operators, withBody((*server).addInvitation)},
	{http.MethodDelete, "/invitations/{id}", operators, (*server).revokeInvitation},
	{http.MethodDelete, "/disputes/{job}", operators, (*server).upholdJob},
	{http.MethodGet, "/workers", operators | page, (*server).listWorkers},
	{http.MethodGet, "/workers/unconfirmed", operators, (*server).listUnconfirmed},
	{http.MethodGet, "/workers/{id}", operators, (*server).getWorker},
	{http.MethodPut, "/workers/{id}/confirmation", operators, (*server).confirmWorker},
	{http.MethodPut, "/workers/{id}/ban", operators, (*server).setBan},
	{http.MethodDelete, "/workers/{id}/ban", operators, (*server).setBan},
	{http.MethodPut, "/workers/{id}/vouch", operators, (*server).setVouched},
	{http.MethodDelete, "/workers/{id}/vouch", operators, (*server).setVouched},
	{http.MethodGet, "/pool", operators | page, (*server).getPool},
	{http.MethodPatch, "/pool", operators, withBody((*server).changePool)},
	{http.MethodGet, "/pool/activity", operators | page, (*server).getActivity},
	{http.MethodGet, "/pool/keys", operators, (*server).getNodeKeys},
	{http.MethodGet, "/pool/jobs", operators, (*server).listLoads},
	{http.MethodPost, "/pool/jobs/{job}/cancel", operators, (*server).cancelAnyJob},
	{http.MethodPost, "/pool/epoch", operators, (*server).raiseEpoch},
	{http.MethodPost, "/coordinators", operators, withBody((*server).addCoordinator)},
	{http.MethodDelete, "/coordinators/{name}", operators, (*server).removeCoordinator},
	{http.MethodPost, "/coordinators/{name}/drain", operators, (*server).drainCoordinator},
	{http.MethodDelete, "/gateways/{name}", operators, (*server).revokeGateway},
	{http.MethodGet, "/backup", operators, (*server).getBackup},
	{http.MethodPut, "/backup/saved", operators, (*server).noteBackup},
	{http.MethodGet, "/diagnosis", operators | page, (*server).getDiagnosis},
	{http.MethodGet, "/audit", operators, (*server).getAuditLog},
}
