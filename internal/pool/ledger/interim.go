package ledger

// InterimObjects returns the objects that hold nothing but values which the pool makes again if they are lost.
func (l *Ledger) InterimObjects() (interim []ObjectName) {
	references := map[ObjectName]int{}
	for _, j := range l.OpenJobs() {
		for name, count := range l.valueObjectsOf(j) {
			references[name] += count
		}
		for name, count := range l.outputObjectsOf(j, l.NeedsOf(j)) {
			references[name] -= count
		}
	}
	for name, count := range references {
		if count == l.objects[name] {
			interim = append(interim, name)
		}
	}
	return interim
}
