package cli

import "testing"

func TestOthersTextCannotCommandATerminal(t *testing.T) {
	const hostile = "Zürich \x1b]0;owned\a\r\u009b2J\u202egpj\n\tnext"
	if got, want := Line(hostile), `Zürich \x1b]0;owned\a\r\u009b2J\u202egpj\n\tnext`; got != want {
		t.Errorf("Line gave %q, want %q", got, want)
	}
	if got, want := Lines(hostile), `Zürich \x1b]0;owned\a\r\u009b2J\u202egpj`+"\n\tnext"; got != want {
		t.Errorf("Lines gave %q, want %q", got, want)
	}
}
