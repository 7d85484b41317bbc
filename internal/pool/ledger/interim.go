package ledger

import "maps"

// InterimObjects returns the objects that hold nothing but values which the pool makes again if they are lost.
func (l *Ledger) InterimObjects() (interim []ObjectName) {
	references, parked := map[ObjectName]int{}, maps.Clone(l.batches)
	for _, j := range l.OpenJobs() {
		delete(parked, j.ValueSerial())
		for name, count := range l.valueObjectsOf(j) {
			references[name] += count
		}
		for name, count := range l.outputObjectsOf(j, l.NeedsOf(j)) {
			references[name] -= count
		}
	}
	for _, ofJob := range parked {
		for _, batch := range ofJob {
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
