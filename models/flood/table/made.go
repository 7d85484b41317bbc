package table

// Made returns a table for rows that are made from a file of another shape. Its numbers have decimal points.
func Made(name string, header ...string) *Table {
	return OfFeatures(name, header, nil, nil)
}

// Add appends a row, which errors will call by its place.
func (t *Table) Add(place string, cells ...string) {
	t.places = append(t.places, place)
	t.rows, t.lines = append(t.rows, cells), append(t.lines, -len(t.places))
}

// AddFrom appends some rows of another table, as far as the two have the same columns.
func (t *Table) AddFrom(other *Table, rows []int) {
	columns := make([]int, len(t.header))
	for i, name := range t.header {
		columns[i] = other.index(name)
	}
	for _, row := range rows {
		cells := make([]string, len(columns))
		for i, at := range columns {
			if at >= 0 && at < len(other.rows[row]) {
				cells[i] = other.rows[row][at]
			}
		}
		t.Add("with "+other.name+" "+other.Place(row), cells...)
	}
}
