package fleetsim

import "time"

// step makes a call that a real leader makes under its lock, and times it for [Config.OnStep].
func (l *leader) step(kind string, call func()) {
	if l.sim.config.OnStep == nil {
		call()
		return
	}
	l.storing = 0
	took := timeOf(call)
	l.sim.config.OnStep(kind, took-l.storing)
}

func timeOf(call func()) time.Duration {
	began := time.Now()
	call()
	return time.Since(began)
}

// Set implements [ledger.Writer].
func (l *leader) Set(key, value []byte) { l.storing += timeOf(func() { l.store.Set(key, value) }) }

// Delete implements [ledger.Writer].
func (l *leader) Delete(key []byte) { l.storing += timeOf(func() { l.store.Delete(key) }) }

// DeletePrefix implements [ledger.Writer].
func (l *leader) DeletePrefix(prefix []byte) {
	l.storing += timeOf(func() { l.store.DeletePrefix(prefix) })
}
