package table

// Made returns a table for rows that are made from a file of another shape. Its numbers have decimal points.
func Made(name string, header ...string) *Table {
	return OfFeatures(name, header, nil, nil)
}

// Add appends a row to such a table. Errors call it by its place in the file.
func (t *Table) Add(place string, cells ...string) {
	t.rows, t.lines, t.places = append(t.rows, cells), append(t.lines, len(t.rows)+1), append(t.places, place)
}
