package ledger

// RulesVersion returns the version of the rules in force, or zero before the founding.
//
// The version is part of the replicated state, and changes only at a logged command.
// So every coordinator counts each entry by the same rules, whichever program it runs
// and whenever it reads the entry. Whatever changes what Apply does, or what the log
// may hold, must go under a new version. The old behaviour stays, since a stored log
// may end with entries that no checkpoint covers.
func (c *clerk) RulesVersion() uint32 { return c.pool.Rules }

// raiseRules brings the records of each version into the shape that the next expects.
func (l *Ledger) raiseRules(version uint32) {
	if l.pool.Rules == 1 && version >= 2 {
		l.pool.Rules = 2
		l.migrateOwners()
		l.migrateDisputes()
	}
	if l.pool.Rules == 2 && version >= 3 {
		l.pool.Rules = 3
		l.migrateSources()
	}
	if l.pool.Rules == 3 && version >= 4 {
		l.pool.Rules = 4
		l.migrateTwins()
		l.migrateDeletions()
		l.migrateNumbers()
		l.migratePardons()
	}
	if l.pool.Rules == 4 && version >= 5 {
		l.pool.Rules = 5
		l.migrateSweeps()
		l.migratePairs()
	}
	if l.pool.Rules == 5 && version >= 6 {
		l.pool.Rules = 6
		l.migrateBurials()
		l.migrateArbiters()
		l.beginWarningSeals()
		l.migrateSets()
		l.migrateGroups()
	}
	if l.pool.Rules == 6 && version >= 7 {
		l.pool.Rules = 7
		l.dropStamps()
		l.migrateReports()
	}
}

// VersionNeeded returns the version of contract that an agent or a keeper must say that it reads, or zero if all of them do.
func (j *Job) VersionNeeded() int {
	const readByAll = 2
	if version := j.contract.Version(); version > readByAll {
		return version
	}
	return 0
}
