package ledger

// InterimObjects returns the objects that hold nothing but values of open jobs. If one is lost, its shards are run again.
func (l *Ledger) InterimObjects() (interim []ObjectName) {
	references := map[ObjectName]int{}
	for _, j := range l.OpenJobs() {
		for name, count := range l.valueObjectsOf(j) {
			references[name] += count
		}
	}
	for name, count := range references {
		if count == l.objects[name] {
			interim = append(interim, name)
		}
	}
	return interim
}
