package ledger

// InterimObjects returns the objects that hold nothing but values of open jobs. If one is lost, its shards are run again.
func (l *Ledger) InterimObjects() (interim []ObjectName) {
	references := map[ObjectName]int{}
	for _, j := range l.OpenJobs() {
		for name, count := range j.values {
			references[name] += count
		}
		for _, s := range j.subtrees {
			references[NameOf(s.Object)]++
		}
		for _, batch := range l.batches[j.ValueSerial()] {
			references[NameOf(batch.Object)]++
		}
	}
	for name, count := range references {
		if count == l.objects[name] {
			interim = append(interim, name)
		}
	}
	return interim
}
