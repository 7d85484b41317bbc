package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// A large fleet may have a catch during every search. After mostSourceSearches, the job is sealed as if the last catch had come just after that.
const mostSourceSearches = 3

// A SourceSearch recalls the suspect blocks of a job's archived sources before the job is sealed, so that [Job.SourceInDoubt]
// sees them. The leader's search of all archives may take hours to come to those. The zero value has yet to begin.
type SourceSearch struct {
	archives ArchiveSearch
	begun    int
}

// SearchSources takes a search one step on, and reports whether it leaves nothing in the way of the job's seal. It begins
// once the job is complete. The caller proposes any recall before the next step, and starts afresh if that is not applied.
func (l *Ledger) SearchSources(j *Job, s *SourceSearch) (recall *schema.Recall, done bool) {
	switch {
	case len(s.archives.ahead) > 0: // it goes on even if its own recalls now hold the job up
	case len(j.restsOn) == 0 || !j.complete():
		*s = SourceSearch{}
	case s.archives.through < l.pool.LastVoid && s.begun < mostSourceSearches:
		s.archives, s.begun = ArchiveSearch{through: l.pool.LastVoid}, s.begun+1
		for _, source := range j.restsOn {
			if source.archiving() || source.needsSearch(l.pool.LastVoid) {
				s.archives.ahead = append(s.archives.ahead, source.Serial())
			}
		}
	}
	if len(s.archives.ahead) == 0 {
		return nil, true
	}
	s.archives, recall = l.SearchArchives(s.archives)
	return recall, false
}
